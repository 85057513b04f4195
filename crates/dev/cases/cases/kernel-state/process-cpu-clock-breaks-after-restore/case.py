from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    kill_first_worker,
    select_variants,
    start_job,
)

GATE_STEP = 10

model = compile_source()
for variant in select_variants("own_id zero_id", "constant"):
    job = start_job(variant, [model, variant], gate_steps=[GATE_STEP])
    kill_first_worker(job, GATE_STEP)
    compare_values(f"CPU clock {variant}", (0, "has_error=0 has_decreased=0"), get_job_result(job))
exit_with_result()
