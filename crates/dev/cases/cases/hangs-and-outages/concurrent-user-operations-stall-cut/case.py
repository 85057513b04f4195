import os

from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    require_precondition,
    run_mpiexec,
    select_variants,
    start_job,
    terminate_process,
)

EPOCH_COUNT = 20


def list_stalled_cuts():
    reasons = [event["reason"] for event in job.read_events("epoch_aborted")]
    return [reason for reason in reasons if "did not stop" in reason]


def has_result():
    return list_stalled_cuts() or len(job.read_events("epoch_saved")) >= EPOCH_COUNT


mpi = os.environ.get("MPI", "openmpi")
model = compile_source(mpi=mpi)
for variant in select_variants("concurrent", "single"):
    expected = run_mpiexec(variant, [model, variant], mpi=mpi)
    job = start_job(variant, [model, variant], interval="100ms", gate_steps=[5])
    require_precondition(job.wait_until(has_result), job.get_stderr_tail())
    stalled_cuts = list_stalled_cuts()
    compare_values("cuts with a thread that did not stop", [], stalled_cuts)
    if stalled_cuts:
        terminate_process(job.process)
    else:
        compare_values("status and stdout", (0, expected), get_job_result(job))
exit_with_result()
