import sys

from namespace_cluster import Cluster
from verdict import compare_values, exit_with_result, is_control, require_precondition


def count_lines():
    paths = cluster.directory.glob("agent-*.stdout")
    return sum(path.read_text().count("first line") for path in paths)


def wait_for(description, predicate):
    require_precondition(cluster.wait_until(predicate, 60) or predicate(), f"timeout of {description}")


build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 1, "--parity", 1, "--spares", 1, "--checkpoint-interval", "1h"]
cluster = Cluster(build_directory, f"{work_directory}/job", 4, options, [f"{work_directory}/model"],
                  gate_steps=[5])
cluster.start_agents()
wait_for("the first line", lambda: count_lines() and cluster.get_hosts("spare"))
if not is_control:
    cluster.kill_hosts(cluster.get_hosts("worker"))
cluster.open_gates()
wait_for("the end", cluster.have_agents_exited)
require_precondition(cluster.get_job_result() == "succeeded: ", cluster.get_job_result())
compare_values("copies of the line", 1, count_lines())
exit_with_result()
