"""Kills the worker of rank 0 just after epoch_started, one failure at a time, with MPICH over TCP."""
import os
import random
import signal
import sys
import time

from namespace_cluster import Cluster, run_reference

MAX_FAULT_COUNT = int(os.environ.get("MAX_FAULT_COUNT", "25"))
build_directory, work_directory = sys.argv[1:]
fault_signal = getattr(signal, os.environ.get("FAULT_SIGNAL", "SIGTERM"))
is_after_commit = os.environ.get("FAULT_PHASE") == "after-commit"
cluster = Cluster(build_directory, f"{work_directory}/job", 7,
                  ["--ranks", 3, "--checkpoint-interval", "500ms", "--failure-timeout", "1s"],
                  [f"{work_directory}/model-mpich"], {"STEP_MICROSECONDS": "100000"})
expected = run_reference([f"{work_directory}/model-openmpi"], 3)
cluster.start_agents()


def wait_for_event(name):
    count = len(cluster.read_events(name))
    return cluster.wait_until(lambda: len(cluster.read_events(name)) > count, 15)


fault_count, deadline = 0, time.monotonic() + 60
while fault_count < MAX_FAULT_COUNT and time.monotonic() < deadline and wait_for_event("epoch_saved"):
    host = cluster.get_hosts("worker")[0]
    if not is_after_commit and not wait_for_event("epoch_started"):
        break
    time.sleep(random.uniform(0.005, float(os.environ.get("MAX_DELAY_SECONDS", "0.02"))))
    cluster.signal_host(host, fault_signal)
    fault_count += 1
    if not wait_for_event("redundancy_restored"):
        break
    cluster.agents[host].wait(10)
    cluster.start_agent(host)
cluster.wait_until(cluster.get_job_result, 40)
cluster.wait_until(cluster.have_agents_exited, 5)
result, actual = cluster.get_job_result(), cluster.read_stdout_lines()
print(f"expected result='succeeded: ' stdout={expected}; got result={result!r} stdout={actual} "
      f"coordinator_status={cluster.agents[cluster.get_leader_host()].poll()} fault_count={fault_count}")
sys.exit(0 if (result, actual) == ("succeeded: ", expected) else 1)
