"""Kills two workers of a job with --parity 1 directly after the second epoch_saved event."""
import os
import sys

from namespace_cluster import Cluster

build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 3, "--parity", 1, "--spares", 0, "--checkpoint-interval", "1s"]
cluster = Cluster(build_directory, f"{work_directory}/job", 4, options, [f"{work_directory}/model"])
cluster.start_agents()
if not cluster.wait_until(lambda: cluster.read_events("epoch_saved"), 60):
    print("INVALID CASE: no epoch_saved event")
    sys.exit(2)


def count_published_steps():
    path = cluster.launch_directory / "log-0"
    return path.read_text().count("\n") if path.exists() else 0


hosts = cluster.get_hosts("worker")[:2]
while len(cluster.read_events("epoch_saved")) < 2 and not cluster.have_agents_exited():
    pass
expected_count = cluster.read_events("epoch_saved")[-1]["step"] - 1
if os.environ.get("CONTROL") == "1":
    cluster.wait_until(lambda: count_published_steps() >= expected_count, 30)
cluster.kill_hosts(hosts)
cluster.wait_until(cluster.have_agents_exited, 150)
step_count = count_published_steps()
print(f"{step_count=}, expected at least {expected_count}")
if step_count < expected_count:
    sys.exit("WRONG: the last saved epoch is not published")
