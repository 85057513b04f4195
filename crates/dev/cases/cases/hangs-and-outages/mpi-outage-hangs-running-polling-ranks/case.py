import time

from outage_job import OutageJob
from verdict import exit_with_bug, is_control, require_precondition

# The longest documented delay of a rollback for a hang is 30 failure timeouts.
HANG_TIMEOUT_SECONDS = 40

options = ["--failure-timeout", "1s", "--checkpoint-interval", "500ms"]
job = OutageJob([*options, "--parity", 1, "--spares", 1], rank_count=2, host_count=4)
job.command = [job.work_directory / "polling_model", job.end_path, *["wait"] * is_control]


def require_event(description, predicate):
    require_precondition(job.wait_until(predicate, 100), f"timeout of: {description}")


def has_keepalive(rank):
    """Returns whether `rank` has a connection to the other with a keepalive timer."""
    time.sleep(0.2)
    command = f"ss -Htno dst 10.78.0.{workers[1 - rank] + 1}"
    return "keepalive" in job.run_on_host(workers[rank], command)


def count_waiting_ranks():
    return sum("at the gate" in agent.stderr_path.read_text() for agent in job.all_agents)


def has_reacted():
    return job.get_job_result() or job.read_events("recovery_started", "outage_detected")


job.add_mpi_network()
job.start_agents()
require_event("3 epochs", lambda: len(job.read_events("epoch_saved")) >= 3)
workers = job.get_hosts("worker")
job.end_path.touch()
require_event("2 ranks at the gate", lambda: count_waiting_ranks() == 2)
require_event("a keepalive", lambda: has_keepalive(0) or has_keepalive(1))
receiver = int(has_keepalive(1))
job.configure_switch_ports("fabric", "nomaster")
job.end_path.with_suffix(f".{1 - receiver}").touch()
require_event("the end of the receiver's connection", lambda: not has_keepalive(receiver))
job.configure_switch_ports("fabric", "master bridge1")
job.wait_until(has_reacted, HANG_TIMEOUT_SECONDS)
events = job.read_events("recovery_started", "rank_lost", "outage_detected", "epoch_aborted")
print([(event["event"], event.get("reason", "")[:50]) for event in events])
if not has_reacted():
    exit_with_bug("WRONG: the ranks poll for a lost message, and the job does not roll back")
job.wait_until(job.get_job_result, 100)
require_precondition(job.get_job_result() == "succeeded: ", f"result={job.get_job_result()}")
