import contextlib
import pathlib
import sys

from namespace_cluster import Cluster, run_shell
from verdict import exit_with_bug, is_control, require_precondition

work_directory = pathlib.Path(sys.argv[2])
options = ["--ranks", 2, "--parity", 1, "--spares", 0, "--checkpoint-interval", "300ms"]
cluster = Cluster(sys.argv[1], work_directory / "job", 0, options, [work_directory / "model"],
                  gate_steps=[20, 60, 120])
launch_directory = cluster.launch_directory
run_shell(f"mount -t tmpfs -o size=8M tmpfs {launch_directory}")
for host in range(3):
    cluster.create_host(host)
cluster.seeds = ",".join(f"{cluster.get_address(host)}:21000" for host in cluster.holders)
stdout_path = (work_directory if is_control else launch_directory) / "job.log"
stdout_path.touch()
script_path = work_directory / "agent.sh"
script_path.write_text(f'#!/bin/sh\nexec {cluster.respare} "$@" >> {stdout_path}\n')
script_path.chmod(0o755)
cluster.respare = script_path


def wait_for(description, predicate):
    require_precondition(cluster.wait_until(predicate, 90), f"timeout: {description}")


def fill_disk():
    """An epoch frees the blocks of its predecessor's files, so the filler has to keep growing."""
    with contextlib.suppress(OSError), (launch_directory / "filler").open("ab", 0) as file:
        while True:
            file.write(bytes(1 << 16))
    return True


def has_logged_step(step):
    paths = list(launch_directory.glob(".respare/*/stdout/rank-*.log"))
    return sum(f"step {step:03}" in path.read_text() for path in paths) == 2


# In step 41 job.log needs its second page, and in step 82 each rank's log does.
cluster.start_agents()
wait_for("step 19 is printed", lambda: stdout_path.read_text().count("step 019") == 2)
fill_disk()
cluster.gates.open_gates(20)
wait_for("step 59 is logged",
         lambda: fill_disk() and (has_logged_step(59) or cluster.read_events("outage_detected")))
cluster.gates.open_gates(60)
wait_for("the outage", lambda: fill_disk() and cluster.read_events("outage_detected"))
(launch_directory / "filler").unlink()
cluster.open_gates()
wait_for("the agents' exit", cluster.have_agents_exited)
statuses = [agent.returncode for agent in cluster.all_agents]
expected_lines = {f"rank {rank} step {step:03} {0:033}" for rank in (0, 1) for step in range(150)}
missing_lines = expected_lines - set(stdout_path.read_text().splitlines())
print(f"{statuses=} missing_line_count={len(missing_lines)}")
if missing_lines:
    exit_with_bug("WRONG: the agents' stdout lacks lines after a full disk")
require_precondition(not any(statuses), "the job has failed")
