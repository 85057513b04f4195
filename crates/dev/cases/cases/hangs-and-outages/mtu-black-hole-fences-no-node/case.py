"""One worker's switch port drops jumbo frames. With CONTROL=1 it drops all frames."""
import os
import sys

from namespace_cluster import Cluster, run_reference, run_shell

build_directory, work_directory = sys.argv[1:]
cluster = Cluster(build_directory, f"{work_directory}/job", 7,
                  ["--ranks", 3, "--checkpoint-interval", os.environ.get("CHECKPOINT_INTERVAL", "1m"),
                   "--failure-timeout", os.environ.get("FAILURE_TIMEOUT", "600ms")], [f"{work_directory}/model"],
                  gate_steps=[100])
for host in cluster.holders:
    run_shell(f"ip link set port{host} mtu 9000")
    # A veth pair checks the MTU only for packets without segmentation offload.
    cluster.run_on_host(host, "ip link set eth0 mtu 9000 gso_max_segs 1")
expected = run_reference([f"{work_directory}/model"], 3)
cluster.start_agents()
assert cluster.wait_until(lambda: cluster.read_events("epoch_saved"), 20), "no epoch within 20 s"
host = cluster.get_hosts("worker")[1]
run_shell(f"ip link set port{host} " + ("down" if os.environ.get("CONTROL") == "1" else "mtu 1500"))
cluster.open_gates()
cluster.wait_until(cluster.get_job_result, int(os.environ.get("JOB_TIMEOUT_SECONDS", "95")))
cluster.wait_until(cluster.have_agents_exited, 2)
result, actual = cluster.get_job_result(), cluster.read_stdout_lines()
print(f"expected fenced_hosts=[{host}] result='succeeded: ' stdout={expected}; "
      f"got fenced_hosts={[cluster.get_host_of_node(event['node']) for event in cluster.read_events('node_fenced')]} "
      f"result={result!r} stdout={actual} recovery_count={len(cluster.read_events('recovery_started'))} "
      f"slow_node_count={len(cluster.read_events('slow_node_detected'))} idle_spare_count={len(cluster.get_hosts('spare'))}")
sys.exit(0 if (result, actual) == ("succeeded: ", expected) else 1)
