"""Covers one worker's launch directory with a FUSE mount that never answers."""
import os
import sys

from hung_mount import mount_hung_file_system
from namespace_cluster import Cluster

build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 3, "--checkpoint-interval", "500ms", "--failure-timeout", "1s",
           "--step-timeout", "5s", "--unrecoverable-timeout", "15s", "--slow-node-timeout", "10s"]
cluster = Cluster(build_directory, f"{work_directory}/job", 7, options, [f"{work_directory}/model"])
cluster.start_agents()
if not cluster.wait_until(lambda: len(cluster.read_events("epoch_saved")) >= 2, 60):
    print("INVALID CASE: fewer than 2 epoch_saved events")
    sys.exit(2)
if os.environ.get("CONTROL") != "1":
    mount_hung_file_system(cluster, [cluster.get_hosts("worker")[2]])
cluster.wait_until(cluster.get_job_result, 75)
result = cluster.get_job_result()
print(f"{result=}, expected 'succeeded: '; the last event is {cluster.read_events()[-1]}")
if result != "succeeded: ":
    sys.exit("WRONG: a hung mount on one host stopped the job")
