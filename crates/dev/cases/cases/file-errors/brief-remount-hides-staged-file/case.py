"""A rank must not miss its own file while the shared file system is mounted again."""
import os
import sys

from namespace_cluster import Cluster

build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 3, "--parity", 1, "--spares", 2, "--checkpoint-interval", "1m"]
cluster = Cluster(build_directory, f"{work_directory}/job", 6, options, [f"{work_directory}/model"])
directory, export = cluster.launch_directory, f"{work_directory}/export"
os.mkdir(export)
mount_command = f"mount --bind {export} {directory}"
for host in cluster.holders:
    # Each host mounts the shared directory on an empty local one.
    cluster.run_on_host(host, f"mount --bind {directory} {export}; "
                              f"mount -t tmpfs tmpfs {directory}; {mount_command}")
cluster.start_agents()


def has_written_forcing():
    agents = cluster.all_agents
    return any("forcing is written" in agent.stderr_path.read_text() for agent in agents)


if not cluster.wait_until(has_written_forcing, 60):
    print("INVALID CASE: the model has not written its forcing")
    sys.exit(2)
if os.environ.get("CONTROL") != "1":
    cluster.run_on_host(cluster.get_hosts("worker")[2],
                        f"umount --lazy {directory}; sleep 1.5; {mount_command}")
cluster.wait_until(cluster.have_agents_exited, 120)
result, lines = cluster.get_job_result(), cluster.read_stdout_lines()
print(f"{result=} {lines=}, expected total=750")
if result != "succeeded: " or lines != ["total=750"]:
    sys.exit("WRONG: a brief remount on one host changed the result")
