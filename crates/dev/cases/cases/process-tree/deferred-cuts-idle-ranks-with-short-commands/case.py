from compile_and_compare import compile_source, get_job_result, start_job
from verdict import compare_values, exit_with_result, is_control, require_precondition

MAX_BLOCKED_PERCENT = 5
command = [compile_source(), "exec sleep 0.1", "exec sleep 3"]
job = start_job("job", command, interval="never" if is_control else "auto", timeout=150)
status, stdout = get_job_result(job)
require_precondition(status == 0, f"{status=}")
costs = [round(event["cost_seconds"], 2) for event in job.read_events("epoch_saved")]
print(f"rank 0 was blocked for {stdout}% of its time; the epochs report the costs {costs}")
compare_values("cuts block rank 0 for under 5% of its time", True, float(stdout) < MAX_BLOCKED_PERCENT)
exit_with_result()
