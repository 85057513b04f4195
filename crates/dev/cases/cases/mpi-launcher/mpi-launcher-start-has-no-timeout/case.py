"""Runs agents with MPICH's mpiexec as --mpi-launcher, and kills one rank. While the launcher starts
again, one worker's link is down for less than --failure-timeout. The job must recover."""

import os
import pathlib
import signal
import sys
import time

from namespace_cluster import Cluster

OUTAGE_SECONDS = 1
RECOVERY_TIMEOUT_SECONDS = float(os.environ.get("RECOVERY_TIMEOUT_SECONDS", "90"))
build_directory, work_directory = sys.argv[1:]
directory, is_control = pathlib.Path(work_directory, "job"), os.environ.get("CONTROL") == "1"
launcher = (
    "mpiexec.mpich -n $RESPARE_RANK_COUNT -f $RESPARE_HOST_FILE -iface eth0 "
    f"-launcher rsh -launcher-exec {directory}/remote-shell"
)
options = ["--ranks", 2, "--parity", 1, "--spares", 1, "--checkpoint-interval", "300ms"]
options += ["--failure-timeout", "2s", "--mpi-launcher", launcher]
cluster = Cluster(build_directory, directory, 4, options, [f"{work_directory}/model"], gate_steps=[200])
for host, holder in cluster.holders.items():
    (directory / cluster.get_address(host)).write_text(str(holder.pid))
(directory / "remote-shell").write_text(
    f'#!/bin/sh\npid=$(cat {directory}/$1); shift\nexec nsenter -t $pid -n -u -i -m sh -c "$*"\n'
)
(directory / "remote-shell").chmod(0o755)
cluster.start_agents()
if not cluster.wait_until(lambda: len(cluster.read_events("epoch_saved")) >= 2, 40):
    print(f"INVALID CASE: fewer than 2 saved epochs: {cluster.get_job_result()}")
    sys.exit(2)

host = cluster.get_hosts("worker")[1]
pid_path = directory / cluster.get_address(host)
pid_path.unlink()
os.mkfifo(pid_path)
os.kill(cluster.read_events("rank_started")[0]["pid"], signal.SIGKILL)
# Opening the FIFO waits until the next launcher calls the remote shell.
with pid_path.open("w") as pipe:
    pid_path.unlink()
    pid_path.write_text(str(cluster.holders[host].pid))
    cluster.run_on_host(host, f"ip link set eth0 {'up' if is_control else 'down'}")
    pipe.write(str(cluster.holders[host].pid))
cluster.open_gates()
time.sleep(OUTAGE_SECONDS)
cluster.run_on_host(host, "ip link set eth0 up")

if not cluster.wait_until(
    lambda: cluster.read_events("recovery_completed"), RECOVERY_TIMEOUT_SECONDS
):
    for agent in cluster.all_agents:
        print(agent.stderr_path.read_text()[-600:], end="")
    sys.exit(
        f"WRONG: no recovery_completed within {RECOVERY_TIMEOUT_SECONDS} s, "
        f"result={cluster.get_job_result()}"
    )
