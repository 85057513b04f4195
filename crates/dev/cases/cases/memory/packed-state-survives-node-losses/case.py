"""Only packed images fit, on the workers and twice on the parity nodes."""
import contextlib
import pathlib
import sys

from namespace_cluster import Cluster

BUDGET_BYTES = 80 << 20
build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 4, "--ranks-per-node", 2, "--parity", 2, "--spares", 1, "--node-memory", BUDGET_BYTES,
           "--checkpoint-interval", "300ms", "--failure-timeout", "10s"]
cluster = Cluster(build_directory, f"{work_directory}/job", 5, options, [f"{work_directory}/model", 24, 32, work_directory])


def wait_for_events(name, count, predicate=lambda event: True):
    def count_events():
        return len({event["sequence"] for event in cluster.read_events(name) if predicate(event)})
    if not cluster.wait_until(lambda: count_events() >= count, 120):
        print(f"expected {count} of {name}; got {count_events()} and the result {cluster.get_job_result()}")
        sys.exit(1)


def wait_for_epochs():
    start = max((event["sequence"] for event in cluster.read_events("recovery_completed")), default=0)
    wait_for_events("epoch_saved", 2, lambda event: event["sequence"] > start and event["state_bytes"] > BUDGET_BYTES)


def count_buffer_bytes(host):
    sizes = {}
    for path in pathlib.Path(f"/proc/{cluster.agents[host].pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if "respare-buffer" in str(path.readlink()):
                status = path.stat()
                sizes[status.st_ino] = 512 * status.st_blocks
    return sum(sizes.values())


cluster.start_agents()
wait_for_events("epoch_saved", 1)
pathlib.Path(work_directory, "grow").touch()
wait_for_epochs()
buffer_shares = []
for recovery_count in 1, 2:
    cluster.kill_hosts([cluster.get_hosts("worker")[recovery_count - 1]])
    wait_for_events("recovery_completed", recovery_count)
    wait_for_epochs()
    buffer_shares += [count_buffer_bytes(host) / BUDGET_BYTES for host in cluster.get_hosts("worker")]
pathlib.Path(work_directory, "finish").touch()
cluster.wait_until(cluster.have_agents_exited, 120)
expected, actual = ("succeeded: ", ["finished"]), (cluster.get_job_result(), cluster.read_stdout_lines())
print(f"{expected=} and workers' buffers of at most 0.4 of the budget; {actual=} {buffer_shares=}")
sys.exit(actual != expected or not 0 < max(buffer_shares) <= 0.4)
