"""Cuts off the only worker until its successor has saved three epochs."""
import os
import re
import sys

from namespace_cluster import Cluster, run_shell


def wait_for_events(name, count):
    if not cluster.wait_until(lambda: len(cluster.read_events(name)) >= count, 60):
        print(f"INVALID CASE: fewer than {count} {name} events")
        sys.exit(2)


def read_step_times(generation):
    stderr = "".join(agent.stderr_path.read_text() for agent in cluster.all_agents)
    return list(map(float, re.findall(rf"generation {generation}\] step_time=(\S+)", stderr)))


build_directory, work_directory = sys.argv[1:]
prefix = [] if os.environ.get("CONTROL") == "1" else ["timeout", "1h"]
options = ["--ranks", 1, "--parity", 1, "--spares", 1, "--checkpoint-interval", "300ms"]
command = [*prefix, f"{work_directory}/model"]
cluster = Cluster(build_directory, f"{work_directory}/job", 4, options, command)
cluster.start_agents()
wait_for_events("epoch_saved", 2)
run_shell(f"ip link set port{cluster.get_hosts('worker')[0]} down")
wait_for_events("recovery_completed", 1)
wait_for_events("epoch_saved", len(cluster.read_events("epoch_saved")) + 3)
successor_time = min(read_step_times(1))
overlap_count = sum(time > successor_time for time in read_step_times(0))
print(f"{overlap_count=}, expected 0")
if overlap_count:
    sys.exit("WRONG: the fenced rank computed beside its successor")
