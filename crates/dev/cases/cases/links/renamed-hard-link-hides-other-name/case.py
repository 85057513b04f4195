from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    select_variants,
    start_job,
)

model = compile_source(mpi="mpich")
for variant in select_variants("directory file", "unchanged"):
    compare_values(variant, (0, "open: Success"), get_job_result(start_job(variant, [model, variant], interval="never")))
exit_with_result()
