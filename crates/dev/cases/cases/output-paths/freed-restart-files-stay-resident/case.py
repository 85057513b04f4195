"""The memory budget allows a worker's agent two copies of the restart files: the saved one and the new one."""
import signal

from compile_and_compare import *

WORKER_COUNT = 2
ROUND_COUNT = 24
EPOCHS_PER_ROUND = 4
MAX_COPY_COUNT = 2.6


def read_anonymous_bytes(pid):
    lines = pathlib.Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) << 10 for line in lines if line.startswith("RssAnon:"))


job = start_job("memory", [compile_source(uses_api=True)],
                ["--snapshot", "regions", "--replace-nodes"],
                rank_count=WORKER_COUNT, interval="100ms", timeout=240)
copy_counts = []
while len(copy_counts) < ROUND_COUNT and max(copy_counts, default=0) <= MAX_COPY_COUNT:
    if copy_counts and not is_control:
        job.kill_node(job.get_live_nodes("worker")[0])
    epoch_count = len(job.read_events("epoch_saved")) + EPOCHS_PER_ROUND
    require_precondition(job.wait_until(lambda: len(job.read_events("epoch_saved")) >= epoch_count), job.get_stderr_tail())
    agent_pids = {event["node"]: event["pid"] for event in job.read_events("node_started")}
    shard_bytes = job.read_events("epoch_saved")[-1]["state_bytes"] / WORKER_COUNT
    copy_counts.append(round(read_anonymous_bytes(agent_pids[job.get_live_nodes("worker")[-1]]) / shard_bytes, 2))
job.process.send_signal(signal.SIGINT)
job.wait_for_exit()
print(f"copy_counts={copy_counts}")
compare_values("the agent holds two copies of the restart files", True, max(copy_counts) <= MAX_COPY_COUNT)
exit_with_result()
