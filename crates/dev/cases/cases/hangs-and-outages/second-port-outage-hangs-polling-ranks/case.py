import os
import time

from outage_job import OutageJob
from verdict import exit_with_bug, is_control, require_precondition

# The first rollback comes after 15 failure timeouts.
HANG_TIMEOUT_SECONDS = int(os.environ.get("HANG_SECONDS", "20"))

interval = os.environ.get("CHECKPOINT_INTERVAL", "500ms" if is_control else "1h")
options = ["--failure-timeout", "500ms", "--checkpoint-interval", interval]
job = OutageJob([*options, "--parity", 1, "--spares", 1], rank_count=2, host_count=4)
job.command = [job.work_directory / "polling_model", job.end_path]
# With the default keepalive, an outage needs 18 s to lose a message.
job.environment |= {"UCX_TCP_KEEPIDLE": "1s", "UCX_TCP_KEEPINTVL": "1s", "UCX_TCP_KEEPCNT": "1"}


def require_event(description, predicate):
    require_precondition(job.wait_until(predicate, 100), f"timeout of: {description}")


def has_keepalive(rank):
    """Returns whether `rank` has a connection to the other with a keepalive timer."""
    time.sleep(0.1)
    workers = job.get_hosts("worker")
    command = f"ss -Htno dst 10.78.0.{workers[1 - rank] + 1}"
    return "keepalive" in job.run_on_host(workers[rank], command)


def count_waiting_ranks():
    return sum(agent.stderr_path.read_text().count("at the gate") for agent in job.all_agents)


def lose_message():
    """Returns whether the job rolls back after an outage that loses a message."""
    job.wait_for_steps()
    recovery_count = len(job.read_events("recovery_started"))
    expected_count = count_waiting_ranks() + 2
    job.end_path.with_suffix(".gate").touch()
    require_event("2 ranks at the gate", lambda: count_waiting_ranks() == expected_count)
    job.end_path.with_suffix(".gate").unlink()
    require_event("a keepalive", lambda: has_keepalive(0) or has_keepalive(1))
    receiver = int(has_keepalive(1))
    job.configure_switch_ports("fabric", "down")
    job.end_path.with_suffix(f".{1 - receiver}").touch()
    require_event("the end of the receiver's connection", lambda: not has_keepalive(receiver))
    job.configure_switch_ports("fabric", "up")
    has_rollback = job.wait_until(
        lambda: len(job.read_events("recovery_started")) > recovery_count, HANG_TIMEOUT_SECONDS)
    job.end_path.with_suffix(f".{1 - receiver}").unlink()
    print([event["reason"] for event in job.read_events("rank_lost", "epoch_aborted")])
    return has_rollback


job.add_mpi_network()
job.start_agents()
job.wait_for_event("epoch_saved")
require_precondition(lose_message(), "no rollback after the first outage")
job.wait_for_event("recovery_completed")
if is_control:
    job.wait_for_new_epoch()
if not lose_message():
    print(job.run_command("status"))
    exit_with_bug("WRONG: the ranks poll for a lost message after a second outage")
job.end_path.touch()
require_event("the job's end", job.get_job_result)
require_precondition(job.get_job_result() == "succeeded: ", f"result={job.get_job_result()}")
