"""Runs agents with Open MPI's mpiexec as --mpi-launcher. No node dies, so the job must succeed.

SIGKILL, as from the OOM killer, ends the launcher's daemon on one worker, or its `mpi-proxy`.
"""

import os
import pathlib
import signal
import subprocess
import sys

from namespace_cluster import Cluster, run_reference

build_directory, work_directory, variant = sys.argv[1:]
directory, is_control = pathlib.Path(work_directory, variant), os.environ.get("CONTROL") == "1"
launcher = (
    "mpiexec.openmpi --allow-run-as-root --bind-to none --host $RESPARE_HOSTS "
    f"--mca plm_rsh_agent {directory}/remote-shell"
)
options = ["--ranks", 2, "--parity", 1, "--spares", 1, "--checkpoint-interval", "300ms"]
options += ["--failure-timeout", "5s", "--mpi-launcher", launcher]
cluster = Cluster(build_directory, directory, 4, options, [f"{work_directory}/model"], gate_steps=[100])
for host, holder in cluster.holders.items():
    (directory / cluster.get_address(host)).write_text(str(holder.pid))
(directory / "remote-shell").write_text(
    f"#!/bin/sh\npid=$(cat {directory}/$1); shift\n"
    f'nsenter -t $pid -n -u -i -m sh -c "$*" || exit 255\n'
)
(directory / "remote-shell").chmod(0o755)


def require_events(name, count):
    if not cluster.wait_until(lambda: len(cluster.read_events(name)) >= count, 40):
        print(f"INVALID CASE: fewer than {count} events {name}: {cluster.get_job_result()}")
        sys.exit(2)


expected = run_reference([f"{work_directory}/model"], 2)
cluster.start_agents()
require_events("epoch_saved", 2)
if not is_control:
    # This PID namespace has only the processes of the case.
    pid = int(subprocess.check_output(["ps", "-C", "orted", "-o", "pid="]))
    if variant == "proxy":
        pid = int(subprocess.check_output(["ps", "--ppid", str(pid), "-o", "pid="]))
    os.kill(pid, signal.SIGKILL)
cluster.open_gates()
require_events("job_finished", 1)
cluster.wait_until(cluster.have_agents_exited, 20)
result = cluster.get_job_result()
if not result.startswith("succeeded") or cluster.read_stdout_lines() != expected:
    sys.exit(f"WRONG job result: variant={variant} result={result!r}, expected success")
