"""Lets a rank hold a large published output open for reading at a checkpoint, before another rank writes it."""
import pathlib
import sys
import time

from harness import Job
from verdict import compare_values, exit_with_result, require_precondition

build_directory, work_directory, model = sys.argv[1:]
for variant in ("close", "hold", "rename", "input"):
    history = pathlib.Path(work_directory, variant, "history")
    first_path = history.with_name("first") if variant in ("rename", "input") else history
    if variant == "input":
        first_path.parent.mkdir()
        first_path.write_bytes(b"a" * (17 << 20))
        # File times have a granularity of up to 10 ms.
        time.sleep(0.02)
    job = Job(build_directory, history.parent, ["--ranks", 2, "--checkpoint-interval", "500ms", "--failure-timeout", "10s"],
              [model, variant], timeout=60, is_in_place=True, gate_steps=[3, 8, 10, 15])
    require_precondition(job.wait_until(lambda: first_path.exists() and first_path.stat().st_nlink == 1), "the history is not published")
    job.open_gates(3)
    require_precondition(job.wait_until(lambda: "the reader is open" in job.stderr_path.read_text()), "the history is not opened")
    epoch_count = len(job.read_events("epoch_saved"))
    require_precondition(job.wait_until(lambda: len(job.read_events("epoch_saved")) > epoch_count + 1), "no further epoch is saved")
    compare_values(f"{variant}: working copies of the reader", [], list(history.parent.glob(f".respare/**/files/{first_path.name}")))
    job.open_gates(8)
    job.wait_until(lambda: history.exists() and history.stat().st_nlink == 1)
    job.open_gates(10)
    job.wait_until(lambda: history.read_bytes()[:1] == b"b")
    if variant == "input":
        compare_values("input: status", 2, job.wait_for_exit())
        compare_values("input: stdout", "", job.stdout_path.read_text())
        continue
    compare_values(f"{variant}: status", 0, job.wait_for_exit())
    compare_values(f"{variant}: stdout", "b\n", job.stdout_path.read_text())
    compare_values(f"{variant}: first byte", b"b", history.read_bytes()[:1])
    compare_values(f"{variant}: rollbacks", 1, len(job.read_events("recovery_completed")))
exit_with_result()
