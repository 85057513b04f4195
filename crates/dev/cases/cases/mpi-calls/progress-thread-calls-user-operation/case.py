import os

from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    run_mpiexec,
    select_variants,
    start_job,
)

mpi = os.environ.get("MPI", "mpich")
model = compile_source(mpi=mpi)
for variant in select_variants("asynchronous", "synchronous"):
    for name in "MPIR_CVAR_ASYNC_PROGRESS", "I_MPI_ASYNC_PROGRESS":
        os.environ[name] = str(int(variant == "asynchronous"))
    expected = run_mpiexec(variant, [model, variant], mpi=mpi)
    job = start_job(variant, [model, variant])
    compare_values(f"{variant} progress", (0, expected), get_job_result(job))
exit_with_result()
