from compile_and_compare import *

model = compile_source()
expected = run_mpiexec("state", [model], 1, environment={"STEP_MICROSECONDS": "0"})
job = start_job("state", [model], rank_count=1, interval="never" if is_control else "250ms", gate_steps=[200])
if not is_control:
    kill_first_worker(job, 60)
compare_values("state", (0, expected), get_job_result(job))
exit_with_result()
