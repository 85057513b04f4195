from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    is_control,
    start_job,
)

options = ["--snapshot", "image" if is_control else "regions"]
job = start_job("job", [compile_source(mpi="mpich", uses_api=True)], options, interval="never")
job.wait_for_exit()
compare_values("generation count", 1, len(job.read_events("rank_started")) // 2)
exit_with_result()
