from compile_and_compare import *

command = [compile_source(mpi="mpich", uses_api=True), *(["control"] if is_control else [])]
job = start_job("job", command, ["--snapshot", "regions"], rank_count=1, gate_steps=[20])
require_precondition(job.wait_for_saved_step(20), job.get_stderr_tail())
job.open_gates()
require_precondition(job.wait_for_exit() == 0, job.get_stderr_tail())
compare_values("count of records in the log", 40, (job.output_directory / "log").read_text().count("record "))
exit_with_result()
