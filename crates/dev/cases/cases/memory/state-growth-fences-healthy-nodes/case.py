"""Only a node with more memory replaces the worker. Without one, the program gets the stop signal."""
import pathlib
import sys

from namespace_cluster import Cluster

build_directory, work_directory, spare_memory = sys.argv[1:]
directory = pathlib.Path(work_directory, spare_memory)
options = ["--ranks", 1, "--parity", 1, "--spares", 1, "--checkpoint-interval", "300ms", "--failure-timeout", "5s",
           "--stop-signal", "USR1", "--node-memory", "60MiB"]
cluster = Cluster(build_directory, directory, 4, options, [f"{work_directory}/model", 36, 64, directory])
for host in range(3):
    cluster.start_agent(host)
assert cluster.wait_until(lambda: len({event["epoch"] for event in cluster.read_events("epoch_saved")}) >= 2, 120), "no epochs"
cluster.options[-1] = spare_memory
cluster.start_agent(3)
assert cluster.wait_until(lambda: 3 in cluster.get_hosts("spare"), 120), "the spare has not joined"
(directory / "grow").touch()
if cluster.wait_until(lambda: any(event["state_bytes"] > 36 << 20 for event in cluster.read_events("epoch_saved")), 120):
    (directory / "finish").touch()
cluster.wait_until(cluster.have_agents_exited, 120)
has_warning = any("WARNING: protection is aging" in agent.stderr_path.read_text() for agent in cluster.all_agents)
has_fenced_node = any("not enough memory" in event["reason"] for event in cluster.read_events("node_fenced"))
is_spare_larger = spare_memory != "60MiB"
expected = ("succeeded: ", ["finished" if is_spare_larger else "stopped"], True, is_spare_larger)
actual = (cluster.get_job_result(), cluster.read_stdout_lines(), has_warning, has_fenced_node)
print(f"{spare_memory=}: {expected=}; {actual=}")
sys.exit(actual != expected)
