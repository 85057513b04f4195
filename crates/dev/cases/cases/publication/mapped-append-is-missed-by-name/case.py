from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    is_control,
    start_job,
)

command = [compile_source(uses_api=True), "pwrite" if is_control else "mapping"]
compare_values("bytes by name", (0, "a b"), get_job_result(start_job("append", command, rank_count=1, interval="never")))
exit_with_result()
