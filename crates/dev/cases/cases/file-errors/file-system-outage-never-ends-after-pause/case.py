import pathlib

from outage_job import FileSystemOutageJob
from verdict import exit_with_bug, is_control

# An agent retains a fault for 5 failure timeouts.
RECOVERY_TIMEOUT_SECONDS = 15

job = FileSystemOutageJob(["--failure-timeout", "1s"])


def are_ranks_stopped():
    pids = {event["rank"]: event["pid"] for event in job.read_events("rank_started")}
    return all("(stopped)" in pathlib.Path(f"/proc/{pid}/status").read_text()
               for pid in pids.values())


def has_outage_ended():
    return len(job.read_events("outage_ended")) > ended_count


job.start_agents()
job.wait_for_event("epoch_saved", 3)
job.require_condition("has_2_spares", lambda: len(job.get_hosts("spare")) == 2)
if not is_control:
    job.configure_switch_ports("port", "nomaster")
fault_path = job.start_fault("fail")
if not is_control:
    job.require_condition("ranks_are_stopped", are_ranks_stopped)
    job.configure_switch_ports("port", "master bridge0")
job.wait_for_outage("file_system_errors")
ended_count = len(job.read_events("outage_ended"))
fault_path.unlink()
if not job.wait_until(has_outage_ended, RECOVERY_TIMEOUT_SECONDS):
    print(job.run_command("status"))
    exit_with_bug("WRONG: the job keeps waiting for a file system that works")
job.wait_for_new_epoch()
job.finish_job()
