"""The agents use eth0 and MPI uses eth1. One worker's switch port for eth1 goes down, or DROP_RULE drops its packets."""
import os
import sys

import namespace_cluster
from namespace_cluster import Cluster, run_reference, run_shell

namespace_cluster.AGENT_PORT = 20000
build_directory, work_directory = sys.argv[1:]
cluster = Cluster(build_directory, f"{work_directory}/job", 7,
                  ["--ranks", 3, "--checkpoint-interval", os.environ.get("CHECKPOINT_INTERVAL", "1m"),
                   "--failure-timeout", os.environ.get("FAILURE_TIMEOUT", "600ms")], [f"{work_directory}/model"],
                  environment={"OMPI_MCA_btl_tcp_if_include": "eth1"}, gate_steps=[100])
run_shell("ip link add bridge1 type bridge; ip link set bridge1 up")
for host, holder in cluster.holders.items():
    run_shell(f"ip link add fabric{host} type veth peer name eth1 netns {holder.pid}; ip link set fabric{host} master bridge1 up")
    cluster.run_on_host(host, f"ip address add 10.78.0.{host + 1}/24 dev eth1; ip link set eth1 addrgenmode none; ip link set eth1 up")
expected = run_reference([f"{work_directory}/model"], 3)
cluster.start_agents()
assert cluster.wait_until(lambda: cluster.read_events("epoch_saved"), 20), "no epoch within 20 s"
host = cluster.get_hosts("worker")[1]
if rule := os.environ.get("DROP_RULE"):
    cluster.run_on_host(host, "nft 'add chain ip faults fragments { type filter hook prerouting priority -450; }; "
                              f"add rule ip faults fragments iifname eth1 {rule}'")
else:
    run_shell(f"ip link set fabric{host} down")
if os.environ.get("CONTROL") == "1":
    run_shell(f"ip link set port{host} down")
cluster.open_gates()
cluster.wait_until(cluster.get_job_result, int(os.environ.get("JOB_TIMEOUT_SECONDS", "95")))
cluster.wait_until(cluster.have_agents_exited, 2)
result, actual = cluster.get_job_result(), cluster.read_stdout_lines()
print(f"expected fenced_hosts=[{host}] result='succeeded: ' stdout={expected}; "
      f"got fenced_hosts={[cluster.get_host_of_node(event['node']) for event in cluster.read_events('node_fenced')]} "
      f"result={result!r} stdout={actual} recovery_count={len(cluster.read_events('recovery_started'))} "
      f"idle_spare_count={len(cluster.get_hosts('spare'))}")
sys.exit(0 if (result, actual) == ("succeeded: ", expected) else 1)
