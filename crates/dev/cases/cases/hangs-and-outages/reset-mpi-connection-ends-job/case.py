"""A TCP reset of one MPI connection must roll the job back, not end it."""
import os
import sys

from namespace_cluster import Cluster

build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 3, "--parity", 2, "--failure-timeout", "1s", "--checkpoint-interval", "1h"]
cluster = Cluster(build_directory, f"{work_directory}/job", 7, options, [f"{work_directory}/model"])
cluster.start_agents()
if not cluster.wait_until(lambda: len(cluster.read_events("epoch_saved")) >= 1, 60):
    print("INVALID CASE: fewer than 1 epoch_saved events")
    sys.exit(2)
has_fault = os.environ.get("CONTROL") != "1"
host = cluster.get_hosts("worker")[1]
if has_fault:
    # A stateful firewall that has lost its table answers like this.
    action = "tcp sport != 21000-21001 tcp dport != 21000-21001 counter reject with tcp reset"
    cluster.add_input_rule(host, set(cluster.holders) - {host}, action)
    cluster.wait_until(lambda: "packets 0" not in cluster.run_on_host(host, "nft list ruleset"), 30)
    cluster.clear_input_rules(host)
cluster.wait_until(cluster.get_job_result, 120)
result = cluster.get_job_result()
print(f"{result=}, expected 'succeeded: '")
expected = "".join(f"{3 * step}\n" for step in range(300))
paths = [cluster.launch_directory / f"log-{rank}" for rank in range(3)]
if result != "succeeded: " or any(path.read_text() != expected for path in paths):
    sys.exit("WRONG: one reset connection ended the job")
