from compile_and_compare import *

WARNING = "WARNING: rank 2 has again made no MPI call"

model = compile_source("../forced-cut-saves-hang-of-one-component/model.c")
options = {"rank_count": 3, "interval": "500ms", "failure_timeout": "500ms", "timeout": 200}
job = start_job("timed", [model, "running"], ["--step-timeout", "3s"], **options)
compare_values("status with --step-timeout", 0, get_job_result(job)[0])
if not is_control:
    job = start_job("untimed", [model, "running"], **options)
    job.wait_until(lambda: WARNING in job.get_stderr_tail(100))
    compare_values("warning count", 1, job.get_stderr_tail(100).count(WARNING))
exit_with_result()
