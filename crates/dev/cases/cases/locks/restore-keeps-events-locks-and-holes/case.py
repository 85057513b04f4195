from compile_and_compare import *

model = compile_source(options=["-pthread"])
expected = run_mpiexec("state", [model], 1, environment={"STEP_MICROSECONDS": "0"})
wait_path = create_directory("control") / "wait"
if not is_control:
    wait_path.touch()
job = start_job("state", [model, wait_path], ["--unprotected-directory", wait_path.parent], rank_count=1,
                interval="never" if is_control else "250ms")
for recovery_count in range(0 if is_control else 2):
    epoch_count = len(job.read_events("epoch_saved"))
    if not job.wait_until(lambda count=epoch_count: len(job.read_events("epoch_saved")) >= count + 2):
        compare_values("new epochs", "at least 2", "fewer")
        break
    job.kill_node(job.get_live_nodes("worker")[0])
    job.wait_until(lambda count=recovery_count: len(job.read_events("recovery_completed")) > count)
wait_path.unlink(missing_ok=True)
compare_values("state", (0, expected), get_job_result(job))
exit_with_result()
