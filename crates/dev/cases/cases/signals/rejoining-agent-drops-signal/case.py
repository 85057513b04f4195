import os
import signal
import time

from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    is_control,
    require_precondition,
    start_job,
)

model = compile_source("../../process-tree/csh-unlimit-ends-job/model.c", mpi="mpich")
job = start_job("job", [model], failure_timeout="2s", timeout=60, gate_steps=[60])
require_precondition(job.wait_for_saved_step(1), job.get_stderr_tail())
node = job.get_live_nodes("spare")[0]
[pid] = [event["pid"] for event in job.read_events("node_started") if event["node"] == node]
os.kill(pid, signal.SIGSTOP)
require_precondition(job.wait_until(lambda: job.read_events("node_fenced")), "the spare is not fenced")
role_count = len(job.read_events("role_assigned"))
os.kill(pid, signal.SIGCONT)
# The agent leaves 5 ms after this message, so the loop must not sleep.
while "this node was fenced" not in job.stderr_path.read_text():
    require_precondition(time.monotonic() < job.deadline, "the spare has not noticed its fence")
if not is_control:
    os.kill(pid, signal.SIGUSR2)
require_precondition(job.wait_until(lambda: len(job.read_events("role_assigned")) > role_count), "the spare has not rejoined")
if is_control:
    os.kill(pid, signal.SIGUSR2)
job.deadline = time.monotonic() + 20
job.wait_until(lambda: job.read_events("signal_forwarded"))
compare_values("forwarded signals", [signal.SIGUSR2], [event["signal"] for event in job.read_events("signal_forwarded")])
exit_with_result()
