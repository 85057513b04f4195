from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    select_variants,
    start_job,
)

for mpi in select_variants("openmpi openmpi5"):
    compare_values(mpi, (0, "checked"), get_job_result(start_job(mpi, [compile_source(mpi=mpi)])))
exit_with_result()
