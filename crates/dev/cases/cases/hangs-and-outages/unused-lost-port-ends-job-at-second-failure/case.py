import os
import signal

from outage_job import OutageJob
from verdict import exit_with_bug, is_control

options = ["--checkpoint-interval", "1h", "--unrecoverable-timeout", "24s"]
job = OutageJob([*options, "--parity", 1, "--spares", 1], rank_count=2, host_count=4)
job.add_mpi_network()
job.environment["OMPI_MCA_btl_tcp_if_include"] = "eth0"


def fail_rank(signal_number):
    """Returns whether the job recovers."""
    recovery_count = len(job.read_events("recovery_completed"))
    os.kill(job.read_events("rank_started")[-1]["pid"], signal_number)
    job.require_condition("has_result", lambda: job.get_job_result()
                          or len(job.read_events("recovery_completed")) > recovery_count)
    return not job.get_job_result()


job.start_agents()
job.wait_for_event("epoch_saved")
if not is_control:
    job.configure_switch_ports("fabric", "down")
job.wait_for_steps(100)
job.check_value("has_recovered", fail_rank(signal.SIGSEGV), True)
job.wait_for_steps(5)
if not fail_rank(signal.SIGKILL):
    print(*job.read_events("rank_lost", "outage_detected", "job_finished"), sep="\n")
    exit_with_bug("WRONG: a network that the job does not use has ended it")
job.finish_job()
