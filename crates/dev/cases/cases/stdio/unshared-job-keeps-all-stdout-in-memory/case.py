import pathlib
import re
import sys

from namespace_cluster import Cluster
from verdict import exit_with_bug, is_control, require_precondition

STEP_COUNT, STEP_MEBIBYTES, FIRST_SAMPLED_STEP = 24, 2, 3
work_directory = pathlib.Path(sys.argv[2])
options = ["--ranks", 2, "--parity", 1, "--spares", 0, "--checkpoint-interval", "100ms",
           "--node-memory", "100M"]
cluster = Cluster(sys.argv[1], work_directory / "job", 3, options, [work_directory / "model"],
                  gate_steps=range(STEP_COUNT + 1))
for host in [] if is_control else cluster.holders:
    cluster.run_on_host(host, f"mount -t tmpfs tmpfs {cluster.launch_directory}")


def wait_for(description, predicate):
    require_precondition(cluster.wait_until(predicate, 90), f"timeout: {description}")


def count_printed_mebibytes():
    return sum(path.stat().st_size for path in cluster.directory.glob("agent-*.stdout")) >> 20


def read_peak_mebibytes(role):
    status = pathlib.Path(f"/proc/{cluster.agents[cluster.get_hosts(role)[0]].pid}/status")
    return int(re.search(r"VmHWM:\s*(\d+)", status.read_text())[1]) >> 10


cluster.start_agents()
samples = []
for step in range(STEP_COUNT):
    cluster.gates.open_gates(step)
    expected_mebibytes = (step + 1) * STEP_MEBIBYTES
    wait_for(f"step {step}", lambda size=expected_mebibytes: count_printed_mebibytes() >= size)
    samples.append((read_peak_mebibytes("worker"), read_peak_mebibytes("parity")))
cluster.open_gates()
wait_for("the agents' exit", cluster.have_agents_exited)
print(f"peak MiB of (worker, parity node) in every fourth step: {samples[FIRST_SAMPLED_STEP::4]}")
growth_mebibytes = samples[-1][0] - samples[FIRST_SAMPLED_STEP][0]
if growth_mebibytes > (STEP_COUNT - 1 - FIRST_SAMPLED_STEP) * STEP_MEBIBYTES:
    exit_with_bug("WRONG: the memory of the agent grows with the published stdout")
