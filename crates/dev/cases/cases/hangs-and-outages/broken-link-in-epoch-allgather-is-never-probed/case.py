"""Drops all packets between workers 0 and 2, while the ranks compute ("periodic") or after MPI_Finalize ("final").

With CONTROL=1, the broken link is that between worker 0 and a parity node.
"""
import os
import sys

from namespace_cluster import Cluster

FENCE_TIMEOUT = int(os.environ.get("FENCE_TIMEOUT_SECONDS", "45"))
build_directory, work_directory, variant = sys.argv[1:]
cluster = Cluster(build_directory, f"{work_directory}/{variant}", 8, ["--ranks", 4, "--checkpoint-interval", "2s"],
                  [f"{work_directory}/model", 50 if variant == "final" else 100000])
cluster.start_agents()
assert cluster.wait_until(lambda: cluster.read_events("epoch_saved"), 20), "no epoch within 20 s"
workers = cluster.get_hosts("worker")
if variant == "final":
    assert cluster.wait_until(lambda: all("has_finalized" in cluster.agents[host].stderr_path.read_text() for host in workers), 20)
other_host = cluster.get_hosts("parity")[-1] if os.environ.get("CONTROL") == "1" else workers[2]
cluster.add_input_rule(workers[0], [other_host])
cluster.add_input_rule(other_host, [workers[0]])
initial_epoch_count = len(cluster.read_events("epoch_saved"))


def count_new_epochs():
    return len(cluster.read_events("epoch_saved", "ranks_finished")) - initial_epoch_count


is_repaired = cluster.wait_until(lambda: cluster.read_events("node_fenced") and count_new_epochs(), FENCE_TIMEOUT)
warning_count = sum(agent.stderr_path.read_text().count("WARNING") for agent in cluster.all_agents)
print(f"variant={variant}: expected a fenced node and a new epoch within {FENCE_TIMEOUT} s; "
      f"got fence_count={len(cluster.read_events('node_fenced'))} new_epoch_count={count_new_epochs()} warning_count={warning_count}")
sys.exit(0 if is_repaired else 1)
