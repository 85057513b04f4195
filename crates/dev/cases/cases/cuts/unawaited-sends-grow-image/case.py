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

mpi = os.environ.get("MPI", "mpich")
model = compile_source(mpi=mpi)
for variant in select_variants("sends groups", "none"):
    expected = run_mpiexec(variant, [model, variant], mpi=mpi)
    require_precondition(expected == "constant", f"under mpiexec the memory is {expected}")
    # Without epochs, a rank maps no snapshot buffer, so its peak is its own memory.
    job = start_job(variant, [model, variant], ["--ranks-per-node", 2], interval="never")
    compare_values(f"memory with unreleased {variant}", (0, expected), get_job_result(job))
    print(*(line for line in job.stderr_path.read_text().splitlines() if "growth_" in line))
exit_with_result()
