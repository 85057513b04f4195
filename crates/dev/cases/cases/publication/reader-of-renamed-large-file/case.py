"""Lets a rank hold a large file open for reading until its rename is published, before another rank writes it."""
import pathlib
import sys
import time

from harness import Job
from verdict import compare_values, exit_with_result, require_precondition

build_directory, work_directory, model = sys.argv[1:]
for variant, expected_status, expected_stdout in (("output", 0, "b\n"), ("input", 2, "")):
    first, second = (pathlib.Path(work_directory, variant, name) for name in ("first", "second"))
    if variant == "input":
        first.parent.mkdir()
        first.write_bytes(b"a" * (17 << 20))
        # File times have a granularity of up to 10 ms.
        time.sleep(0.02)
    job = Job(build_directory, first.parent, ["--ranks", 2, "--checkpoint-interval", "500ms", "--failure-timeout", "10s"],
              [model, variant], timeout=60, is_in_place=True, gate_steps=[3, 10])
    require_precondition(job.wait_until(lambda: first.exists() and first.stat().st_nlink == 1), "the file is not published")
    job.open_gates(3)
    require_precondition(job.wait_until(lambda: not first.exists() and second.stat().st_nlink == 1), "the rename is not published")
    compare_values(f"{variant}: status", expected_status, job.wait_for_exit())
    compare_values(f"{variant}: stdout", expected_stdout, job.stdout_path.read_text())
exit_with_result()
