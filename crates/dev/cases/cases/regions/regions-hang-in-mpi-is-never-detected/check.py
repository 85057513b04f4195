"""Resets the TCP connections between two workers for 0.3 s, between cuts. The job must roll back and succeed."""

import os
import pathlib
import sys
import time

from namespace_cluster import Cluster

COMPLETION_TIMEOUT = 45
build_directory, work_directory = sys.argv[1], pathlib.Path(sys.argv[2])
snapshot = "image" if os.environ.get("CONTROL") == "1" else "regions"
options = f"--ranks 2 --parity 1 --spares 1 --checkpoint-interval 10m --failure-timeout 1s --snapshot {snapshot}"
release_path = work_directory / "release"
cluster = Cluster(build_directory, work_directory / "job", 4, options.split(), [work_directory / "model", release_path])
cluster.start_agents()
if not cluster.wait_until(lambda: cluster.read_events("epoch_saved"), 30):
    print("INVALID CASE: no epoch within 30 s")
    sys.exit(2)
first, second = cluster.get_hosts("worker")
if not cluster.wait_until(lambda: "step 20" in cluster.agents[first].stderr_path.read_text(), 30):
    print("INVALID CASE: rank 0 did not reach step 20 within 30 s")
    sys.exit(2)
cluster.add_input_rule(second, [first], "meta l4proto tcp reject with tcp reset")
time.sleep(0.3)
cluster.clear_input_rules(second)
release_path.touch()
cluster.wait_until(cluster.have_agents_exited, COMPLETION_TIMEOUT)
statuses = [agent.poll() for agent in cluster.all_agents]
print(f"statuses={statuses} recovery_count={len(cluster.read_events('recovery_started'))}, expected status 0")
sys.exit(set(statuses) != {0})
