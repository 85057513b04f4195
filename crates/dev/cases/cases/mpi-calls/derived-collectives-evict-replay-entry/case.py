import time

import compile_and_compare as case

job = case.start_job("job", [case.compile_source()], rank_count=3, interval="1s")
has_passed = job.wait_until(lambda: "passed the collectives" in job.stderr_path.read_text())
case.require_precondition(has_passed, job.get_stderr_tail())
# One more epoch can have been cut before the collectives.
epoch_count = len(job.read_events("epoch_saved")) + 2
job.deadline = time.monotonic() + 10
is_saved = job.wait_until(lambda: len(job.read_events("epoch_saved")) >= epoch_count)
case.compare_values("epochs are saved", True, is_saved)
job.process.send_signal(2)
job.process.wait(30)
case.exit_with_result()
