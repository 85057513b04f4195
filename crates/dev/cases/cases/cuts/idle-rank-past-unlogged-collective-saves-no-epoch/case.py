import time

from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    require_precondition,
    select_variants,
    start_job,
)

model = compile_source()
variants = select_variants("derived_datatype user_operation receive other_communicator", "predefined")
for variant in variants:
    job = start_job(variant, [model, variant], rank_count=2)
    has_passed = job.wait_until(lambda job=job: "passed the collective" in job.stderr_path.read_text())
    require_precondition(has_passed, job.get_stderr_tail())
    # One more epoch can have been cut before the collective.
    epoch_count = len(job.read_events("epoch_saved")) + 2
    job.deadline = time.monotonic() + 5
    is_saved = job.wait_until(lambda job=job, count=epoch_count: len(job.read_events("epoch_saved")) >= count)
    compare_values(f"{variant}: epochs are saved", True, is_saved)
    job.process.send_signal(2)
    job.process.wait(30)
    if not is_saved:
        break
exit_with_result()
