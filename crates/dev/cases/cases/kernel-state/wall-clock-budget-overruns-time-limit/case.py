import os
import time

from compile_and_compare import (
    case_directory,
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    is_control,
    require_precondition,
    select_variants,
    start_job,
)

WATCHDOG_SECONDS = 6  # The longest timeout of model.c
model = compile_source(options=[case_directory / "watchdog.cpp", "-pthread", "-lstdc++"])
for variant in select_variants("off on"):
    os.environ["RESPARE_PAUSE_CLOCKS"] = variant
    # The only epoch is the first one.
    job = start_job(variant, [model], interval="1h", gate_steps=[1])
    require_precondition(job.wait_for_saved_step(0), f"no epoch is saved: {job.get_stderr_tail()}")
    if not is_control:
        # The rollback undoes more time than any of the timeouts has left.
        time.sleep(WATCHDOG_SECONDS)
        job.kill_node(job.get_live_nodes("worker")[0])
        require_precondition(job.wait_until(lambda: job.read_events("node_fenced")), "the worker is not fenced")
    late_count = 2 * 5 if variant == "on" and not is_control else 0
    compare_values(f"RESPARE_PAUSE_CLOCKS={variant}", (0, f"late_clock_count={late_count} early_wait_count=0"), get_job_result(job))
exit_with_result()
