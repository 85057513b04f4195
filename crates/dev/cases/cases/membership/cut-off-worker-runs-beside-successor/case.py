"""Cuts off the only worker until its successor has saved three epochs."""
import re
import sys

from namespace_cluster import Cluster, run_shell

build_directory, work_directory = sys.argv[1:]
cluster = Cluster(build_directory, f"{work_directory}/job", 4,
                  ["--ranks", 1, "--parity", 1, "--spares", 1, "--checkpoint-interval", "300ms"], [f"{work_directory}/model"])
cluster.start_agents()
assert cluster.wait_until(lambda: len(cluster.read_events("epoch_saved")) >= 2, 30), "no second epoch within 30 s"
host = cluster.get_hosts("worker")[0]
run_shell(f"ip link set port{host} down")
assert cluster.wait_until(lambda: cluster.read_events("recovery_completed"), 30), "no recovery within 30 s"
epoch_count = len(cluster.read_events("epoch_saved"))
cluster.wait_until(lambda: len(cluster.read_events("epoch_saved")) >= epoch_count + 3, 30)
run_shell(f"ip link set port{host} up")
cluster.wait_until(cluster.get_job_result, 60)
stderr = "".join(agent.stderr_path.read_text() for agent in cluster.all_agents)
old_times, new_times = (list(map(float, re.findall(rf"generation {generation}\] step_time=(\S+)", stderr))) for generation in (0, 1))
overlap_count, result = sum(time > min(new_times) for time in old_times), cluster.get_job_result()
print(f"expected overlap_count=0 result='succeeded: '; got {overlap_count=} {result=}")
sys.exit(0 if old_times and (overlap_count, result) == (0, "succeeded: ") else 1)
