"""Kills one rank. While the job restarts its ranks, one worker's network link is down for less than --failure-timeout."""
import os
import signal
import sys
import time

from namespace_cluster import Cluster, run_reference, run_shell

OUTAGE_SECONDS = 1
build_directory, work_directory, library = sys.argv[1:]
cluster = Cluster(build_directory, f"{work_directory}/{library}", 7,
                  ["--ranks", 3, "--checkpoint-interval", "300ms", "--failure-timeout", "2s"], [f"{work_directory}/model-{library}"],
                  gate_steps=[200])
expected = run_reference([f"{work_directory}/model-openmpi"], 3)
cluster.start_agents()
assert cluster.wait_until(lambda: len(cluster.read_events("epoch_saved")) >= 2, 20), "no second epoch within 20 s"
host = cluster.get_hosts("worker")[1]


def set_link_state(state):
    """MPICH ignores an interface without a carrier, and Open MPI one that is administratively down."""
    if library == "mpich":
        run_shell(f"ip link set port{host} {state}")
    else:
        cluster.run_on_host(host, f"ip link set eth0 {state}")


os.kill(next(event["pid"] for event in cluster.read_events("rank_started") if event["rank"] == 2), signal.SIGKILL)
assert cluster.wait_until(lambda: cluster.read_events("recovery_started"), 10), "no recovery within 10 s"
if os.environ.get("CONTROL") != "1":
    cluster.wait_until(lambda: any((event["rank"], event["generation"]) == (1, 1) for event in cluster.read_events("rank_started")), 5)
    set_link_state("down")
    time.sleep(OUTAGE_SECONDS)
    set_link_state("up")
cluster.open_gates()
cluster.wait_until(cluster.have_agents_exited, 45)
statuses, actual = sorted({str(agent.poll()) for agent in cluster.all_agents}), cluster.read_stdout_lines()
print(f"library={library}: expected statuses=['0'] stdout={expected}; got statuses={statuses} stdout={actual} "
      f"fence_count={len(cluster.read_events('node_fenced'))} result={cluster.get_job_result()!r}")
sys.exit(0 if (statuses, actual) == (["0"], expected) else 1)
