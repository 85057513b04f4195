"""The memfds of a parity node must not exceed two shards while the size of the state is constant."""
import signal

from compile_and_compare import *

WORKER_COUNT = 2
WARMUP_EPOCH_COUNT = 4
EPOCH_COUNT = 10
MAX_SHARD_COUNT = 2.3


def sum_buffer_bytes(agent_pid):
    sizes = {}
    for path in pathlib.Path(f"/proc/{agent_pid}/fd").iterdir():
        try:
            if "respare-buffer" in os.readlink(path):
                status = path.stat()
                sizes[status.st_ino] = status.st_blocks * 512
        except FileNotFoundError:
            continue
    return sum(sizes.values())


def record_sample():
    samples.append(sum_buffer_bytes(parity_pid))
    return len(job.read_events("epoch_saved")) >= EPOCH_COUNT


ranks_per_node, samples = 1 if is_control else 4, []
job = start_job("memory", [compile_source()], ["--ranks-per-node", ranks_per_node],
                rank_count=WORKER_COUNT * ranks_per_node, interval="1s", timeout=120)
require_precondition(job.wait_until(lambda: len(job.read_events("epoch_saved")) >= WARMUP_EPOCH_COUNT), job.get_stderr_tail())
parity_pid = {event["node"]: event["pid"] for event in job.read_events("node_started")}[job.get_live_nodes("parity")[0]]
require_precondition(job.wait_until(record_sample), job.get_stderr_tail())
shard_count = max(samples) / (job.read_events("epoch_saved")[-1]["state_bytes"] / WORKER_COUNT)
job.process.send_signal(signal.SIGINT)
job.wait_for_exit()
print(f"shard_count={shard_count:.2f}")
compare_values("the parity node holds two shards", True, shard_count <= MAX_SHARD_COUNT)
exit_with_result()
