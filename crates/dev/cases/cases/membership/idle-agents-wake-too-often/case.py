import os
import signal
import sys
import time
from pathlib import Path

from bridged_agents import BridgedAgents
from verdict import compare_values, exit_with_result, require_precondition

WINDOW_SECONDS = 6
MAX_WAKEUP_COUNT = 4 * WINDOW_SECONDS
build_directory, work_directory, fault = sys.argv[1:]
# Whether the speed probes run depends on the host's load.
options = ["--slow-node-timeout", "never" if fault == "stop" else "10s"]
agents = BridgedAgents(build_directory, f"{work_directory}/{fault}", 7,
                       ["--ranks", 4, "--spares", 1, "--checkpoint-interval", "1h", *options], [f"{work_directory}/model"])
require_precondition(agents.wait_for_events("epoch_saved", 1, 60), agents.describe_job())
rank_pid = next(event["pid"] for event in agents.read_events("rank_started") if event["rank"] == 3)


def read_switch_counts(pid):
    """Returns how often each thread has gone to sleep. Load on the host adds only involuntary switches."""
    counts = {}
    for path in Path(f"/proc/{pid}/task").glob("*/status"):
        try:
            fields = dict(line.split(":\t") for line in path.read_text().splitlines() if ":\t" in line)
        except OSError:
            continue
        counts[fields["Name"], fields["Pid"]] = int(fields["voluntary_ctxt_switches"])
    return counts


def count_wakeups(first_counts, last_counts):
    return sum(count - first_counts.get(thread, 0) for thread, count in last_counts.items())


def find_fewest_wakeups(timeout):
    """Returns the most wake-ups of any worker's fewest in a window. A late heartbeat or rank adds some."""
    pids = [node["pid"] for node in agents.list_nodes("worker")]
    samples, fewest_counts = [], [float("inf")] * len(pids)
    while len(samples) < timeout and max(fewest_counts) > MAX_WAKEUP_COUNT:
        samples.append([read_switch_counts(pid) for pid in pids])
        if len(samples) > WINDOW_SECONDS:
            counts = map(count_wakeups, samples[-1 - WINDOW_SECONDS], samples[-1])
            fewest_counts = list(map(min, fewest_counts, counts))
        time.sleep(1)
    print(f"wake-ups of each worker in {WINDOW_SECONDS} s: {fewest_counts}")
    return max(fewest_counts)


if fault == "stop":
    compare_values("has_few_wakeups", True, find_fewest_wakeups(90) <= MAX_WAKEUP_COUNT)
    os.kill(rank_pid, signal.SIGSTOP)
    compare_values("replaces_stopped_rank", True, agents.wait_for_events("recovery_completed", 1, 60))
else:
    # The probes end after one round. They would start again after 100 s even without the slowdown.
    time.sleep(5)
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline and not agents.read_events("slow_node_detected"):
        for number in (signal.SIGSTOP, signal.SIGCONT):
            os.kill(rank_pid, number)
            time.sleep(0.1)
    reasons = [event["reason"] for event in agents.read_events("slow_node_detected")]
    compare_values("detects_slow_node", True, any("is stopped" in reason for reason in reasons))
print(agents.describe_job())
exit_with_result()
