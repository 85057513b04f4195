"""The grown mapping must show the rest of the file, as it does without a failure."""
from compile_and_compare import *

job = start_job("job", [compile_source(mpi="mpich")], gate_steps=[20, 40])
if not is_control:
    # The second restore uses an image of the first one's mapping.
    require_precondition(job.wait_for_saved_step(10), job.get_stderr_tail())
    job.kill_node(job.get_live_nodes("worker")[0])
    require_precondition(job.wait_until(lambda: job.read_events("recovery_completed")), job.get_stderr_tail())
    job.open_gates(20)
    require_precondition(job.wait_for_saved_step(30), job.get_stderr_tail())
    kill_first_worker(job, 30)
compare_values("status and bytes of the grown mapping", (0, "bytes 1 2 3 0"), get_job_result(job))
exit_with_result()
