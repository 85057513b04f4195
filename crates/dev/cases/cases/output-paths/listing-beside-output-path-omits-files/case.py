from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    is_control,
    run_mpiexec,
    start_job,
)

command = [compile_source(uses_api=True), "name" if is_control else "path"]
expected = run_mpiexec("listing", command, 1)
compare_values("listing", (0, expected), get_job_result(start_job("listing", command, rank_count=1)))
exit_with_result()
