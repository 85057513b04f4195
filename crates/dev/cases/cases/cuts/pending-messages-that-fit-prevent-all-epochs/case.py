"""The state and the 64 MiB of messages fit the budget twice, so an epoch must be saved."""
from compile_and_compare import *

command = [compile_source(mpi="mpich"), 0 if is_control else 39]
job = start_job("job", command, ["--node-memory", "240M"], rank_count=5, timeout=90,
                gate_steps=[20])
job.wait_until(lambda: job.has_saved_step(20) or len(job.read_events("epoch_aborted")) >= 7)
has_epoch = job.has_saved_step(20)
print(job.get_stderr_tail(2))
require_precondition(get_job_result(job)[0] == 0, "the job has failed")
compare_values("epoch with pending messages that fit", True, has_epoch)
exit_with_result()
