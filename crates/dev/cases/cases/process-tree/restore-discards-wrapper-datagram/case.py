"""The wrapper must find its datagram after the loss of the worker."""
from compile_and_compare import *

job = start_job("job", [compile_source(), "wrapper"], rank_count=1, timeout=120, gate_steps=[60])
if is_control:
    require_precondition(job.wait_for_saved_step(20), "no epoch with step >= 20 was saved")
    job.open_gates()
else:
    kill_first_worker(job, 20)
compare_values("status and stdout", (0, "datagram_count=1"), get_job_result(job))
exit_with_result()
