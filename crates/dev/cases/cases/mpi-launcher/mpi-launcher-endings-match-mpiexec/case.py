import itertools

from compile_and_compare import (
    MPI_COMMANDS,
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    select_variants,
    start_job,
)

for mpi, snapshot in itertools.product(select_variants("openmpi mpich5"), ["image", "regions"]):
    model = compile_source(mpi=mpi, uses_api=True)
    options = ["--snapshot", snapshot, "--mpi-launcher", " ".join([*MPI_COMMANDS[mpi][1], "-n 2"])]
    job = start_job(f"{mpi}-{snapshot}", [model, ":", "-n", "1", model], options)
    actual = (*get_job_result(job), len(job.read_events("rank_started")))
    compare_values(f"{mpi} {snapshot}", (7, "appnum=1", 2), actual)
exit_with_result()
