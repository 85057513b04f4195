"""A firewall quota holds the encoding of the filled region, so that the signal arrives between the checksums and the commit."""
import os
import signal
import sys

from namespace_cluster import Cluster
from verdict import compare_values, exit_with_result, is_control, require_precondition

build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 2, "--ranks-per-node", 1, "--parity", 1, "--spares", 0, "--checkpoint-interval", "300ms",
           "--checkpoint-mode", "background" if is_control else "blocking", "--snapshot", "regions", "--failure-timeout", "30s"]
cluster = Cluster(build_directory, f"{work_directory}/job", 3, options, [f"{work_directory}/model"], gate_steps=[1])
cluster.start_agents()
require_precondition(cluster.wait_until(lambda: len(cluster.read_events("epoch_saved")) >= 2, 60), "fewer than 2 epochs were saved")
[parity_host] = cluster.get_hosts("parity")
for host in cluster.get_hosts("worker"):
    cluster.add_input_rule(parity_host, [host], "meta length gt 1000 quota over 4 mbytes counter drop")
cluster.open_gates()
require_precondition(cluster.wait_until(lambda: "counter packets 0 " not in cluster.run_on_host(parity_host, "nft list ruleset"), 60),
                     "a worker has not exceeded its quota of 4 MiB")
for event in cluster.read_events("rank_started"):
    os.kill(event["pid"], signal.SIGUSR1)
cluster.clear_input_rules(parity_host)
cluster.wait_until(cluster.have_agents_exited, 90)
restarts = [path.read_text() for path in cluster.launch_directory.glob("restart")]
compare_values("result and restart", ("succeeded: ", ["stopped"]), (cluster.get_job_result(), restarts))
exit_with_result()
