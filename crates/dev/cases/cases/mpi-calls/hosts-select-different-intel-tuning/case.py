"""Two of the four hosts have a single core, so the three workers differ."""
import os
import re
import sys

from namespace_cluster import Cluster

build_directory, work_directory = sys.argv[1:]
cluster = Cluster(build_directory, f"{work_directory}/job", 4, ["--ranks", 3, "--parity", 1, "--spares", 0],
                  ["sh", "-c", "echo description=$(env | grep ^I_MPI_INFO_ | sort) >&2"])
cpus = sorted(os.sched_getaffinity(0))
for host in cluster.holders:
    os.sched_setaffinity(0, cpus if host % 2 else cpus[:1])
    cluster.start_agent(host)
cluster.wait_until(lambda: all(agent.poll() is not None for agent in cluster.all_agents), 120)
stderr = "".join(agent.stderr_path.read_text() for agent in cluster.all_agents)
descriptions = dict(re.findall(r"\[rank (\d+), generation \d+\] description=(.*)", stderr))
print(f"expected one description for 3 ranks; got {descriptions}")
sys.exit(0 if (len(descriptions), len(set(descriptions.values()))) == (3, 1) else 1)
