import os
import sys

from hung_mount import mount_hung_file_system
from namespace_cluster import Cluster

build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 2, "--parity", 1, "--spares", 0, "--unrecoverable-timeout", "5s",
           "--output-directory", f"{work_directory}/job/launch/output"]
cluster = Cluster(build_directory, f"{work_directory}/job", 3, options, [f"{work_directory}/model"], gate_steps=[100])
cluster.start_agents()
assert cluster.wait_until(lambda: cluster.read_events("epoch_saved"), 60), "no epoch within 60 s"
if os.environ.get("CONTROL") != "1":
    mount_hung_file_system(cluster, cluster.get_hosts("parity"))
cluster.open_gates()
has_exited = cluster.wait_until(cluster.have_agents_exited, 40)
actual = (cluster.get_job_result(), has_exited, [cluster.agents[host].poll() for host in cluster.get_hosts("worker")])
expected = ("succeeded: ", True, [0, 0])
print(f"{expected=}; {actual=}")
sys.exit(actual != expected)
