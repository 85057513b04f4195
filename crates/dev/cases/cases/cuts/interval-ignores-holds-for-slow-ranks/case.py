from compile_and_compare import *

# Each cut holds the stepping ranks for at least 0.5 s, so the automatic interval must be much longer than this.
QUIET_SECONDS, MAX_EPOCH_COUNT = 12, 8
job = start_job("job", [compile_source()], rank_count=4, interval="auto", timeout=200, gate_steps=[1000])


def has_interval_settled():
    epochs = job.read_events("epoch_saved")
    return len(epochs) > MAX_EPOCH_COUNT or len(epochs) >= 3 and time.time() > epochs[-1]["time"] + QUIET_SECONDS


require_precondition(job.wait_until(has_interval_settled), job.get_stderr_tail())
costs = [event["cost_seconds"] for event in job.read_events("epoch_saved")]
compare_values(f"at most {MAX_EPOCH_COUNT} epochs, whose costs are {costs}", True, len(costs) <= MAX_EPOCH_COUNT)
require_precondition(job.wait_for_exit() == 0, job.get_stderr_tail())
exit_with_result()
