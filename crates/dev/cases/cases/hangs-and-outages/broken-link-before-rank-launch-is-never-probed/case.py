"""The link between workers 0 and 1 drops all packets from the start. With CONTROL=1 it is the link between workers 1 and 2."""
import os
import sys

from namespace_cluster import Cluster, run_reference

JOB_TIMEOUT = int(os.environ.get("JOB_TIMEOUT_SECONDS", "75"))
build_directory, work_directory = sys.argv[1:]
cluster = Cluster(build_directory, f"{work_directory}/job", 7, ["--ranks", 3], [f"{work_directory}/model"])
expected = run_reference([f"{work_directory}/model"], 3)
# Host 0 becomes the coordinator and a parity node, and hosts 1 to 3 become the workers.
first_host, second_host = (2, 3) if os.environ.get("CONTROL") == "1" else (1, 2)
cluster.add_input_rule(first_host, [second_host])
cluster.add_input_rule(second_host, [first_host])
cluster.start_agents()
assert cluster.wait_until(lambda: len(cluster.get_hosts("worker")) == 3, 20), "no workers within 20 s"
assert cluster.get_hosts("worker") == [1, 2, 3], f"unexpected worker hosts {cluster.get_hosts('worker')}"
cluster.wait_until(cluster.have_agents_exited, JOB_TIMEOUT)
result, actual = cluster.get_job_result(), cluster.read_stdout_lines()
print(f"expected fence_count=1 result='succeeded: ' stdout={expected}; "
      f"got fence_count={len(cluster.read_events('node_fenced'))} result={result!r} stdout={actual} within {JOB_TIMEOUT} s; "
      f"started_rank_count={len(cluster.read_events('rank_started'))} "
      f"rollback_reasons={[event['reason'] for event in cluster.read_events('rank_lost')]}")
sys.exit(0 if (result, actual) == ("succeeded: ", expected) else 1)
