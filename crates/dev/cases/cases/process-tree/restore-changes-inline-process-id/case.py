from compile_and_compare import *

job = start_job("job", [compile_source()], rank_count=1, gate_steps=[5])
kill_first_worker(job, 3)
compare_values("process id", (0, "is_equal=1"), get_job_result(job))
exit_with_result()
