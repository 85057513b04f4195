"""Emulates the OOM killer of one host, which needs no memory controller."""
import contextlib
import os
import pathlib
import signal
import sys

from namespace_cluster import Cluster, run_reference

build_directory, work_directory = sys.argv[1:]
command, statistics_path = [f"{work_directory}/model"], pathlib.Path(work_directory, "vmstat")
cluster = Cluster(build_directory, f"{work_directory}/job", 4,
                  ["--ranks", 2, "--parity", 1, "--spares", 1, "--checkpoint-interval", "1h", "--failure-timeout", "5s"], command)
expected = ("succeeded: ", run_reference(command, 2))
statistics_path.write_text("oom_kill 100\n")
for host in cluster.holders:
    cluster.run_on_host(host, f"mount --bind {statistics_path} /proc/vmstat")
cluster.start_agents()
assert cluster.wait_until(lambda: cluster.read_events("epoch_saved"), 60), "no epoch within 60 s"
node, killed_pids = cluster.read_events("rank_started")[0]["node"], set()


def kill_new_ranks():
    for pid in {event["pid"] for event in cluster.read_events("rank_started") if event["node"] == node} - killed_pids:
        killed_pids.add(pid)
        with statistics_path.open("r+") as file:
            file.write(f"oom_kill {100 + len(killed_pids)}\n")
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


cluster.wait_until(kill_new_ranks, 90)
actual = (cluster.get_job_result(), cluster.read_stdout_lines())
print(f"{expected=}; {actual=} kill_count={len(killed_pids)}")
sys.exit(actual != expected)
