"""Lowers RLIMIT_AS of running processes, since the addresses that MPI and an agent take depend on the host."""
import os
import pathlib
import resource
import sys

from namespace_cluster import Cluster

STATE_MIB = 64
build_directory, directory, model, variant = sys.argv[1:]
options = ["--ranks", 4, "--ranks-per-node", 2, "--parity", 1, "--spares", 1, "--checkpoint-mode", "blocking",
           "--checkpoint-interval", "300ms", "--failure-timeout", "10s", "--stop-signal", "USR1"]
cluster = Cluster(build_directory, f"{directory}/job", 4, options, [model, STATE_MIB, 8 if variant == "packed" else 64, directory])


def limit_addresses(pid, free_mib):
    limit = int(pathlib.Path(f"/proc/{pid}/statm").read_text().split()[0]) * resource.getpagesize() + (free_mib << 20)
    if not os.environ.get("CONTROL"):
        resource.prlimit(pid, resource.RLIMIT_AS, (limit, limit))


def has_grown_epoch():
    return any(event["state_bytes"] > 4 * STATE_MIB << 20 for event in cluster.read_events("epoch_saved"))


cluster.start_agents()
if not cluster.wait_until(lambda: len({event["sequence"] for event in cluster.read_events("epoch_saved")}) >= 2, 120):
    sys.exit(2)
if variant == "agent":
    for agent in cluster.all_agents:
        limit_addresses(agent.pid, 3 * STATE_MIB // 2)
else:
    for event in cluster.read_events("rank_started"):
        limit_addresses(event["pid"], 3 * STATE_MIB // 4)
pathlib.Path(directory, "grow").touch()
if cluster.wait_until(has_grown_epoch, 120):
    pathlib.Path(directory, "finish").touch()
cluster.wait_until(cluster.have_agents_exited, 120)
is_saved = variant == "packed" or bool(os.environ.get("CONTROL"))
has_advice = any("`ulimit -" in agent.stderr_path.read_text() for agent in cluster.all_agents)
expected = ("succeeded: ", ["finished" if is_saved else "stopped"], not is_saved, 0)
actual = (cluster.get_job_result(), cluster.read_stdout_lines(), has_advice, len(cluster.read_events("node_fenced", "recovery_started")))
print(f"{variant}: {expected=} {actual=}")
sys.exit(actual != expected)
