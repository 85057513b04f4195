"""Every host runs `respare agent ... -- model year1; respare agent ... -- model year2`.

An idle spare loses its network link less than one --failure-timeout before the first job ends.
"""
import os
import signal
import sys
import time

from namespace_cluster import Cluster, run_shell

build_directory, work_directory = sys.argv[1:]
cluster = Cluster(build_directory, f"{work_directory}/job", 7,
                  ["--ranks", 4, "--parity", 1, "--spares", 2, "--unrecoverable-timeout", "20s"], [f"{work_directory}/model", "year1"])
cluster.start_agents()
first_agents = dict(cluster.agents)
assert cluster.wait_until(lambda: cluster.read_events("epoch_saved"), 20), "no epoch within 20 s"
if os.environ.get("CONTROL") != "1":
    spare_host = cluster.get_hosts("spare")[-1]
    run_shell(f"ip link set port{spare_host} down")
    cluster.signal_host(spare_host, signal.SIGKILL)
    del first_agents[spare_host]
cluster.command[-1] = os.environ.get("SECOND_ARGUMENT", "year2")
deadline = time.monotonic() + 30
while any(cluster.agents[host] is agent for host, agent in first_agents.items()) and time.monotonic() < deadline:
    for host, agent in first_agents.items():
        if cluster.agents[host] is agent and agent.poll() is not None:
            cluster.start_agent(host)
    time.sleep(0.001)
cluster.wait_until(cluster.have_agents_exited, 60)
second_agents = [cluster.agents[host] for host in first_agents]
statuses = [agent.poll() for agent in second_agents]
errors = {line for agent in second_agents for line in agent.stderr_path.read_text().splitlines() if "error" in line}
print(f"first_statuses={[agent.poll() for agent in first_agents.values()]}; "
      f"expected second_statuses={[0] * len(statuses)}; got {statuses}", *sorted(errors), sep="\n")
sys.exit(0 if set(statuses) == {0} else 1)
