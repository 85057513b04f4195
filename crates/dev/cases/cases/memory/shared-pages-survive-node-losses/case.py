"""Holders keep the saved version of pages that are written after all, outlive their ranks, and end with their agents."""
import contextlib
import os
import pathlib
import signal
import sys
import time

from namespace_cluster import Cluster

STATE_MIB, BUDGET_BYTES = 32, 106 << 20
CLOCK_NANOSLEEP_NUMBER = "230"
build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 4, "--ranks-per-node", 2, "--parity", 2, "--spares", 1, "--node-memory", BUDGET_BYTES,
           "--checkpoint-interval", "500ms", "--failure-timeout", "10s", "--share-unwritten-pages"]
cluster = Cluster(build_directory, f"{work_directory}/job", 5, options, [f"{work_directory}/model", STATE_MIB, 40, work_directory, 45])


def wait_for_events(name, count, predicate=lambda event: True):
    def count_events():
        return len({event["sequence"] for event in cluster.read_events(name) if predicate(event)})
    if not cluster.wait_until(lambda: count_events() >= count, 120):
        print(f"expected {count} of {name}; got {count_events()} and the result {cluster.get_job_result()}")
        sys.exit(1)


def wait_for_epochs():
    start = max((event["sequence"] for event in cluster.read_events("recovery_completed")), default=0)
    wait_for_events("epoch_saved", 2, lambda event: event["sequence"] > start and event["state_bytes"] > BUDGET_BYTES)


def count_holders():
    count = 0
    for path in pathlib.Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            count += "(respare-holder) S" in path.read_text()
    return count


def count_buffer_bytes(host):
    sizes = {}
    for path in pathlib.Path(f"/proc/{cluster.agents[host].pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if "respare-buffer" in str(path.readlink()):
                status = path.stat()
                sizes[status.st_ino] = 512 * status.st_blocks
    return sum(sizes.values())


def stop_outside_cut(pid):
    """Returns whether the process is now stopped in the program's own sleep."""
    os.kill(pid, signal.SIGSTOP)
    cluster.wait_until(lambda: ") T " in pathlib.Path(f"/proc/{pid}/stat").read_text(), 120)
    is_sleeping = pathlib.Path(f"/proc/{pid}/syscall").read_text().split()[0] == CLOCK_NANOSLEEP_NUMBER
    if not is_sleeping:
        os.kill(pid, signal.SIGCONT)
    return is_sleeping


def overwrite_and_kill(pid):
    """Overwrites 8 MiB of the constant words from outside, as a device could."""
    assert cluster.wait_until(lambda: stop_outside_cut(pid), 120)
    rows = [line.split() for line in pathlib.Path(f"/proc/{pid}/maps").read_text().splitlines()]
    ranges = [[int(address, 16) for address in row[0].split("-")] for row in rows if len(row) == 5 and row[1] == "rw-p"]
    [start] = [start for start, end in ranges if STATE_MIB << 20 <= end - start < (STATE_MIB + 4) << 20]
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        os.pwrite(memory.fileno(), b"\xff" * (8 << 20), start + (4 << 20))
    os.kill(pid, signal.SIGKILL)


cluster.start_agents()
wait_for_events("epoch_saved", 1)
pathlib.Path(work_directory, "grow").touch()
buffer_shares = []
for recovery_count in 1, 2, 3:
    wait_for_epochs()
    if recovery_count == 1:
        overwrite_and_kill(cluster.read_events("rank_started")[-1]["pid"])
    else:
        cluster.kill_hosts([cluster.get_hosts("worker")[recovery_count - 2]])
    wait_for_events("recovery_completed", recovery_count)
    buffer_shares += [count_buffer_bytes(host) / (2 * STATE_MIB << 20) for host in cluster.get_hosts("worker")]
wait_for_epochs()
has_holders = count_holders() >= 4
pathlib.Path(work_directory, "finish").touch()
cluster.wait_until(cluster.have_agents_exited, 120)
deadline = time.monotonic() + 120
while count_holders() and time.monotonic() < deadline:
    time.sleep(0.005)
expected = ("succeeded: ", ["finished"], [], True, 0)
actual = (cluster.get_job_result(), cluster.read_stdout_lines(), cluster.read_events("shard_lost"), has_holders, count_holders())
print(f"{expected=} and buffers of at most 0.6 of a state that packs to 0.68; {actual=} {buffer_shares=}")
sys.exit(actual != expected or not 0 < max(buffer_shares) <= 0.6)
