import os
import time

from compile_and_compare import compile_source, start_job
from verdict import compare_values, exit_with_result, is_control, require_precondition

MAX_COMMAND_COUNT = 10
os.environ["MODEL_COMMAND"] = "sleep 6" if is_control else "sleep 2"
job = start_job("job", [compile_source()], interval="1s", timeout=120, gate_steps=[1000])


def count_commands():
    return job.stderr_path.read_text().count("command ended")


def has_refusal():
    events = job.read_events("epoch_aborted")
    return any(event["time"] > started_at and "child" in event["reason"] for event in events)


require_precondition(job.wait_until(lambda: count_commands() >= 2), job.get_stderr_tail())
require_precondition(job.wait_until(lambda: count_commands() >= 3), job.get_stderr_tail())
started_at = time.time()
job.wait_until(lambda: has_refusal() or count_commands() >= MAX_COMMAND_COUNT)
compare_values("a refusal names the running child", True, has_refusal())
require_precondition(job.wait_for_exit() == 0, job.get_stderr_tail())
exit_with_result()
