"""A job must survive a worker's loss of the shared file system, also if the mount returns."""
import os
import sys

from namespace_cluster import Cluster

build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 3, "--parity", 1, "--spares", 2, "--checkpoint-interval", "500ms"]
cluster = Cluster(build_directory, f"{work_directory}/job", 6, options, [f"{work_directory}/model"])
directory, export = cluster.launch_directory, f"{work_directory}/export"
os.mkdir(export)
mount_command = f"mount --bind {export} {directory}"
for host in cluster.holders:
    # Each host mounts the shared directory on an empty local one.
    cluster.run_on_host(host, f"mount --bind {directory} {export}; "
                              f"mount -t tmpfs tmpfs {directory}; {mount_command}")
cluster.start_agents()
if not cluster.wait_until(lambda: len(cluster.read_events("epoch_saved")) >= 2, 60):
    print("INVALID CASE: fewer than 2 epoch_saved events")
    sys.exit(2)
if os.environ.get("CONTROL") != "1":
    cluster.run_on_host(cluster.get_hosts("worker")[2],
                        f"umount --lazy {directory}; sleep 1.5; {mount_command}")
cluster.wait_until(cluster.get_job_result, 120)
result = cluster.get_job_result()
print(f"{result=}, expected 'succeeded: '")
expected = "".join(f"{3 * step}\n" for step in range(300))
paths = [directory / f"log-{rank}" for rank in range(3)]
if result != "succeeded: " or any(path.read_text() != expected for path in paths):
    sys.exit("WRONG: a brief remount on one host ended the job")
