from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    require_precondition,
    select_variants,
    start_job,
)

# The program's timeouts are in step 10.
EARLY_STEP, LATE_STEP, MAX_REFUSAL_COUNT = 5, 20, 3


def count_refusals(job):
    reasons = [event["reason"] for event in job.read_events("epoch_aborted")]
    return sum(reason.startswith(("rank 0 has", "rank 0 holds")) for reason in reasons)


model = compile_source()
for variant in select_variants("stat access", "pause"):
    job = start_job(variant, [model, variant], gate_steps=[EARLY_STEP, LATE_STEP])
    require_precondition(job.wait_for_saved_step(EARLY_STEP), job.get_stderr_tail())
    job.open_gates(EARLY_STEP)
    job.wait_until(
        lambda job=job: job.has_saved_step(LATE_STEP) or count_refusals(job) >= MAX_REFUSAL_COUNT
    )
    print(*{event["reason"] for event in job.read_events("epoch_aborted")})
    compare_values(f"{variant}: later epoch", True, job.has_saved_step(LATE_STEP))
    compare_values("status", 0, get_job_result(job)[0])
exit_with_result()
