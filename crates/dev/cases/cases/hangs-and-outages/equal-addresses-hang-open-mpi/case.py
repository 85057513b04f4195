import sys

from namespace_cluster import Cluster
from verdict import compare_values, exit_with_result, is_control

build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 3, "--parity", 1, "--spares", 0, "--failure-timeout", "5s"]
cluster = Cluster(build_directory, f"{work_directory}/job", 4, options, [f"{work_directory}/model", 0])
for host in [] if is_control else cluster.holders:
    cluster.run_on_host(host, "ip link add docker0 type bridge; ip address add 10.17.0.1/16 dev docker0; ip link set docker0 up")
cluster.start_agents()
cluster.wait_until(cluster.have_agents_exited, 40)
compare_values("result", "succeeded: ", cluster.get_job_result())
exit_with_result()
