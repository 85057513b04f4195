"""Kills a worker, and takes interfaces down before the wrappers have started the restored ranks."""
import os
import signal
import sys

from namespace_cluster import Cluster, run_reference

build_directory, work_directory = sys.argv[1:]
cluster = Cluster(build_directory, f"{work_directory}/job", 4,
                  ["--ranks", 4, "--ranks-per-node", 2, "--parity", 1, "--spares", 1, "--checkpoint-interval", "1h",
                   "--failure-timeout", os.environ.get("FAILURE_TIMEOUT", "2s")],
                  ["sh", "-c", 'sleep 1; exec "$0"', f"{work_directory}/model"], gate_steps=[200])
expected = ("succeeded: ", run_reference([f"{work_directory}/model"], 4))
cluster.start_agents()
assert cluster.wait_until(lambda: cluster.read_events("epoch_saved"), 30), "no epoch within 30 s"
cluster.signal_host(cluster.get_hosts("worker")[0], signal.SIGKILL)
cluster.open_gates()
assert cluster.wait_until(lambda: len(cluster.read_events("rank_started")) == 8, 30), "no recovery within 30 s"
for host in cluster.holders.keys() - {cluster.get_hosts("worker")[0]}:
    cluster.run_on_host(host, "ip link set eth0 down")
cluster.wait_until(cluster.get_job_result, 4)
for host in cluster.holders.keys() - {cluster.get_hosts("worker")[0]}:
    cluster.run_on_host(host, "ip link set eth0 up")
cluster.wait_until(cluster.have_agents_exited, 60)
actual = (cluster.get_job_result(), cluster.read_stdout_lines())
print(f"{expected=}; {actual=}")
sys.exit(actual != expected)
