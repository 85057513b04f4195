import time

from compile_and_compare import compile_source, start_job
from verdict import compare_values, exit_with_result, is_control, require_precondition

PHASE_SECONDS = 40
script = '"$0" | cat' if is_control else 'exec > >(cat); exec "$0"'
job = start_job("job", ["bash", "-c", script, compile_source()], interval="1s", timeout=120, gate_steps=[1000])
require_precondition(job.wait_until(lambda: "serial phase begins" in job.stderr_path.read_text()), job.get_stderr_tail())
started_at = time.time()


def count_epochs():
    return sum(event["time"] > started_at + 2 for event in job.read_events("epoch_saved"))


job.wait_until(lambda: count_epochs() >= 3 or time.time() > started_at + PHASE_SECONDS)
print(f"{count_epochs()} epochs in {time.time() - started_at:.0f} s")
compare_values("at least 3 epochs between the commands", True, count_epochs() >= 3)
require_precondition(job.wait_for_exit() == 0, job.get_stderr_tail())
exit_with_result()
