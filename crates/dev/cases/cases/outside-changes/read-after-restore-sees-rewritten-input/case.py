from compile_and_compare import *

(create_directory("launch") / "parameter.txt").write_text("0.99\n")
job = start_job("launch", [compile_source(uses_api=True)], ["--snapshot", "regions"], gate_steps=[300])
if not is_control:
    kill_first_worker(job, 40)
    require_precondition(job.wait_until(lambda: job.read_events("recovery_started")), "no recovery started")
result = get_job_result(job)
if not is_control and result[0] in (1, 2) and "parameter.txt" in job.stderr_path.read_text():
    print("RIGHT: the changed input is reported")
else:
    compare_values("parameter", (0, "damping=0.99"), result)
exit_with_result()
