"""Covers the launch directory of every host with a FUSE mount that does not answer
for longer than --unrecoverable-timeout."""
import os
import sys
import time

from hung_mount import mount_hung_file_system
from namespace_cluster import Cluster

build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 3, "--checkpoint-interval", "500ms", "--failure-timeout", "1s", "--unrecoverable-timeout", "4s"]
cluster = Cluster(build_directory, f"{work_directory}/job", 7, options, [f"{work_directory}/model"])
cluster.start_agents()
if not cluster.wait_until(lambda: len(cluster.read_events("epoch_saved")) >= 2, 60):
    print("INVALID CASE: fewer than 2 epoch_saved events")
    sys.exit(2)
if os.environ.get("CONTROL") != "1":
    mount_hung_file_system(cluster, cluster.holders)
time.sleep(10)
faults = [event for event in cluster.read_events("node_fenced") if "staging directory" in event["reason"]]
print(f"{faults=}, expected none")
sys.exit(bool(faults))
