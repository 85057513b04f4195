from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    is_control,
    kill_first_worker,
    start_job,
)

command = ["sh", "-c", '"$0" $$; exit', compile_source(uses_api=True)]
job = start_job("argument", command, ["--snapshot", "regions"], rank_count=1, gate_steps=[5])
if not is_control:
    kill_first_worker(job, 5)
compare_values("the argument is the parent's id", (0, "1"), get_job_result(job))
exit_with_result()
