"""Pauses the worker's agent until a successor runs, and then all agents until that successor has suspended itself."""
import pathlib
import signal
import sys

from namespace_cluster import Cluster

# Only a suspended rank makes this system call.
NANOSLEEP_NUMBER = 35
build_directory, work_directory, variant = sys.argv[1:]
log_path = pathlib.Path(work_directory, f"unprotected-{variant}/steps").resolve()
log_path.parent.mkdir()
log_path.touch()
# In a cut, the rank would wait for its agent without a lease too.
options = ["--ranks", 1, "--parity", 1, "--spares", 1, "--checkpoint-interval", "1h", "--unprotected-directory", log_path.parent,
           "--snapshot", "regions" if variant == "regions" else "image"]
cluster = Cluster(build_directory, f"{work_directory}/{variant}", 4, options, [f"{work_directory}/model", log_path, variant])


def wait_for_steps(generation):
    expected_count = log_path.read_text().count(generation) + 100
    assert cluster.wait_until(lambda: log_path.read_text().count(generation) >= expected_count, 60), f"{generation=} makes no steps"


def signal_agents(signal_number):
    for agent in cluster.all_agents:
        agent.send_signal(signal_number)


# The hosts have different uptimes, so the successor's clock is not the one that an image continues.
get_host_prefix = cluster.get_host_prefix
cluster.get_host_prefix = lambda host: [*get_host_prefix(host), "unshare", "--time", f"--monotonic={3600 * host}"]
cluster.start_agents()
assert cluster.wait_until(lambda: cluster.read_events("epoch_saved"), 60), "no epoch within 60 s"
wait_for_steps("0")
worker = cluster.agents[cluster.get_hosts("worker")[0]]
worker.send_signal(signal.SIGSTOP)
wait_for_steps("1")
# The old rank completes the step that it has begun.
overlap_count = log_path.read_text().lstrip("0").count("0")
if overlap_count > 1:
    sys.exit(f"WRONG: {variant=}: the old rank has made {overlap_count} steps beside its successor")
cluster.signal_host(worker.host, signal.SIGKILL)

assert cluster.wait_until(lambda: cluster.read_events("recovery_completed"), 60), "no recovery within 60 s"
call_path = pathlib.Path(f"/proc/{cluster.read_events('rank_started')[-1]['pid']}/syscall")
signal_agents(signal.SIGSTOP)
assert cluster.wait_until(lambda: call_path.read_text().startswith(f"{NANOSLEEP_NUMBER} "), 60), f"the rank is in the call {call_path.read_text()}"
signal_agents(signal.SIGCONT)
wait_for_steps("1")
log_path.unlink()
cluster.wait_until(cluster.get_job_result, 60)
recovery_count, result = len(cluster.read_events("recovery_started")), cluster.get_job_result()
print(f"{variant=}: expected recovery_count=1 result='succeeded: '; got {recovery_count=} {result=} {overlap_count=}")
sys.exit(0 if (recovery_count, result) == (1, "succeeded: ") else 1)
