import os
import signal

from outage_job import OutageJob
from verdict import exit_with_bug, is_control

options = ["--failure-timeout", "1s", "--checkpoint-interval", "1h"]
options += ["--unrecoverable-timeout", "16s", "--parity", 1, "--spares", 0]
job = OutageJob(options, rank_count=5, host_count=6)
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
# No event shows the first probe of the ports, or the one after a crash.
job.wait_for_steps(150)
rule = os.environ.get("RULE", "meta l4proto tcp reject with tcp reset")
for host in [] if is_control else job.get_hosts("worker")[1:3]:
    job.run_on_host(host, f"nft add rule ip faults input iifname eth1 {rule}")
for rank in (0, 4, 3):
    if not crash_rank(rank):
        print(*job.read_events("rank_lost", "outage_detected", "job_finished"), sep="\n")
        exit_with_bug("WRONG: a filter on a network that the job does not use has ended it")
    job.wait_for_steps(100 if rank == 0 else 5)
print(*job.read_events("node_fenced", "outage_detected"), sep="\n")
job.finish_job(job.list_faulty_hosts())
