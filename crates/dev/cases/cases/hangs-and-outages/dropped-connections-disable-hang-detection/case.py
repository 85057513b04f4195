import os

from namespace_cluster import AGENT_PORT
from outage_job import OutageJob
from verdict import exit_with_bug, is_control, require_precondition

# The timeout of a hang and that of a connection between workers are 15 failure timeouts each.
HANG_TIMEOUT_SECONDS = int(os.environ.get("HANG_SECONDS", "26"))

interval = os.environ.get("CHECKPOINT_INTERVAL", "1h")
options = ["--failure-timeout", "500ms", "--checkpoint-interval", interval]
job = OutageJob([*options, "--parity", 1, "--spares", 1], rank_count=2, host_count=4)


def list_connections(host, peer):
    """Returns the local and the remote port of each connection from `host` to `peer`."""
    lines = job.run_on_host(host, f"ss -Htn dst {job.get_address(peer)}").splitlines()
    return [[int(field.rsplit(":", 1)[1]) for field in line.split()[3:5]] for line in lines]


def count_recoveries():
    return len(job.read_events("recovery_started"))


job.start_agents()
job.wait_for_event("job_started")
job.wait_for_steps()
host, peer = job.get_hosts("worker")
connections = list_connections(host, peer)
mpi_connections = [ports for ports in connections if AGENT_PORT not in ports]
require_precondition(0 < len(mpi_connections) < len(connections), f"{connections=}")
ports = ", ".join(f"{local} . {remote}" for local, remote in
                  (mpi_connections if is_control else connections))
recovery_count = count_recoveries()
job.add_input_rule(host, [peer], f"tcp dport . tcp sport {{ {ports} }} drop")
if not job.wait_until(lambda: count_recoveries() > recovery_count, HANG_TIMEOUT_SECONDS):
    print(*job.read_events()[-3:], job.run_command("status"), sep="\n")
    exit_with_bug("WRONG: all ranks wait in MPI behind dropped connections, without a rollback")
job.wait_for_steps()
job.finish_job()
