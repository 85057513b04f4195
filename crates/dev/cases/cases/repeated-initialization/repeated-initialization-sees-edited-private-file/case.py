from compile_and_compare import *

path = work_directory / ".modelrc"
path.write_text("1\n")
path.chmod(0o644 if is_control else 0o600)
job = start_job("job", [compile_source(mpi="mpich", uses_api=True), path], ["--snapshot", "regions"], rank_count=1, gate_steps=[20])
require_precondition(job.wait_for_saved_step(20), job.get_stderr_tail())
path.write_text("2\n")
kill_first_worker(job, 20)
result = get_job_result(job)
if result[0] == 2 and path.name in job.get_stderr_tail():
    print("RIGHT: the job names the edited file")
else:
    compare_values("status and sum", (0, "40"), result)
exit_with_result()
