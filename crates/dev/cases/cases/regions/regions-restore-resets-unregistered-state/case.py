from compile_and_compare import *

model = compile_source(uses_api=True)
job = start_job("job", [model], ["--snapshot", "regions"], rank_count=1, gate_steps=[5])
if not is_control:
    kill_first_worker(job, 5)
status, stdout = get_job_result(job)
require_precondition(status is not None, "the job has not ended")
if status == 0:
    compare_values("result", run_mpiexec("job", [model], 1), stdout)
exit_with_result()
