import os

from outage_job import OutageJob
from verdict import exit_with_bug, is_control

job = OutageJob(["--checkpoint-interval", "500ms"], library="mpich")
job.add_mpi_network()
job.environment |= {"UCX_TCP_KEEPIDLE": "1s", "UCX_TCP_KEEPINTVL": "1s", "UCX_TCP_KEEPCNT": "1"}


def is_victim_fenced():
    return any(job.get_host_of_node(event["node"]) == victim
               for event in job.read_events("node_fenced"))


job.start_agents()
job.wait_for_event("epoch_saved", 3)
job.require_condition("has_2_spares", lambda: len(job.get_hosts("spare")) == 2)
victim = job.get_hosts("worker")[1]
rules = ["meta l4proto tcp reject with tcp reset", *["reject"] * ("REJECTS_UDP" in os.environ)]
if is_control:
    job.kill_hosts([victim])
for rule in [] if is_control else rules:
    job.run_on_host(victim, f"nft add rule ip faults input iifname eth1 {rule}")
job.require_condition("has_result", lambda: job.get_job_result() or is_victim_fenced())
if job.get_job_result():
    print(f"{victim=} fenced_hosts={job.list_faulty_hosts()} result={job.get_job_result()!r}")
    exit_with_bug("WRONG: the job has ended without replacing the worker that rejects MPI")
job.wait_for_new_epoch()
job.finish_job(job.list_faulty_hosts())
