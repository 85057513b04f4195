import os
import signal

from outage_job import OutageJob
from verdict import exit_with_bug, is_control

options = ["--checkpoint-interval", "1h", "--unrecoverable-timeout", "20s"]
options += ["--failure-timeout", "1s", "--parity", 1, "--spares", 1]
job = OutageJob(options, rank_count=2, host_count=4)
job.add_mpi_network()
job.environment["OMPI_MCA_btl_tcp_if_include"] = "eth0"


def crash_rank(rank):
    """Returns whether the job recovers."""
    recovery_count = len(job.read_events("recovery_completed"))
    starts = [event for event in job.read_events("rank_started") if event["rank"] == rank]
    os.kill(starts[-1]["pid"], signal.SIGSEGV)
    job.require_condition("has_result", lambda: job.get_job_result()
                          or len(job.read_events("recovery_completed")) > recovery_count)
    return not job.get_job_result()


job.start_agents()
job.wait_for_event("epoch_saved")
if not is_control:
    job.configure_switch_ports("fabric", "down")
job.wait_for_steps(100)
job.check_value("has_recovered", crash_rank(0), True)
# The second crash comes before the outage's timeout, whether or not the job has ended that outage.
job.wait_until(lambda: job.read_events("outage_ended"), 7)
if not crash_rank(1):
    print(*job.read_events("rank_lost", "outage_detected", "job_finished"), sep="\n")
    exit_with_bug("WRONG: a network that the job does not use has ended it")
job.finish_job()
