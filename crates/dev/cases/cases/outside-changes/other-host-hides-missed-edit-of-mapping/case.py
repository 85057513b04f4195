import sys

from namespace_cluster import Cluster
from verdict import compare_values, exit_with_result, is_control, require_precondition

build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 2, "--parity", 1, "--spares", 0, "--failure-timeout", "10s", "--checkpoint-interval", "never"]
cluster = Cluster(build_directory, f"{work_directory}/job", 3, options, [f"{work_directory}/model", "read"], gate_steps=[1])
input_path = cluster.launch_directory / "input"
input_path.write_text("old")
if not is_control:
    get_host_prefix = cluster.get_host_prefix
    cluster.get_host_prefix = lambda host: [*get_host_prefix(host), "unshare", "--pid", "--fork", "--mount-proc"]
cluster.start_agents()
is_mapped = cluster.wait_until(lambda: any("mapped" in agent.stderr_path.read_text() for agent in cluster.all_agents), 40)
require_precondition(is_mapped, cluster.all_agents[0].stderr_path.read_text())
with input_path.open("r+") as file:
    file.write("newer")
cluster.open_gates()
cluster.wait_until(cluster.have_agents_exited, 60)
compare_values("result", ("succeeded: ", ["new"]), (cluster.get_job_result(), cluster.read_stdout_lines()))
exit_with_result()
