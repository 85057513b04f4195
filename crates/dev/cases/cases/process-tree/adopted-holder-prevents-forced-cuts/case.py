import time

from compile_and_compare import compile_source, start_job
from verdict import compare_values, exit_with_result, is_control, require_precondition

PHASE_SECONDS = 25
job = start_job("job", [compile_source(), "plain" if is_control else "subreaper"], rank_count=1, interval="500ms", timeout=120,
                options=["--node-memory", "80MiB", "--share-unwritten-pages"], gate_steps=[1, 1000])
require_precondition(job.wait_until(lambda: len(job.read_events("epoch_saved")) >= 5), job.get_stderr_tail())
job.open_gates(1)
require_precondition(job.wait_until(lambda: "computation begins" in job.stderr_path.read_text()), job.get_stderr_tail())
started_at, first_count = time.time(), len(job.read_events("epoch_saved"))


def count_epochs():
    return len(job.read_events("epoch_saved")) - first_count


job.wait_until(lambda: count_epochs() >= 3 or time.time() > started_at + PHASE_SECONDS)
print(f"{count_epochs()} epochs in {time.time() - started_at:.0f} s")
compare_values("at least 3 epochs from forced cuts", True, count_epochs() >= 3)
require_precondition(job.wait_for_exit() == 0, job.get_stderr_tail())
exit_with_result()
