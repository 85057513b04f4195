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
)

EPOCH_COUNT = 4

mpi = os.environ.get("MPI", "openmpi")
model = compile_source(mpi=mpi)
for variant in select_variants("alternate_stack", "current_stack"):
    expected = run_mpiexec(variant, [model, variant], mpi=mpi)
    job = start_job(variant, [model, variant], gate_steps=[1])
    is_in_handler = job.wait_until(lambda: "is running" in job.stderr_path.read_text())
    require_precondition(is_in_handler, job.get_stderr_tail())
    min_epoch_count = len(job.read_events("epoch_saved")) + EPOCH_COUNT
    job.wait_until(lambda: len(job.read_events("epoch_saved")) >= min_epoch_count)
    compare_values("result of the outer handler", (0, expected), get_job_result(job))
exit_with_result()
