import os

from outage_job import OutageJob
from verdict import exit_with_bug, is_control

IDLE_TIMEOUT_SECONDS = 3600 if is_control else 5

options = ["--failure-timeout", "500ms", "--checkpoint-interval", "8s"]
job = OutageJob([*options, "--parity", 1, "--spares", 1], "log", rank_count=2, host_count=4)
job.add_mpi_network()
for host in job.holders:
    job.run_on_host(host, f"""
        nft 'add rule ip faults input iifname eth0 meta l4proto tcp ct state invalid drop'
        echo 0 > /proc/sys/net/netfilter/nf_conntrack_tcp_loose
        echo {IDLE_TIMEOUT_SECONDS} > /proc/sys/net/netfilter/nf_conntrack_tcp_timeout_established
    """)


def has_second_epoch():
    return len(job.read_events("epoch_saved")) >= 2


job.start_agents()
job.wait_for_event("epoch_saved")
# WAITS_FOR_END=1 shows that the job fails after 4 rollbacks.
event_name = "job_finished" if os.environ.get("WAITS_FOR_END") else "rank_lost"
job.require_condition("has_result", lambda: has_second_epoch() or job.read_events(event_name))
if not has_second_epoch():
    print(*job.read_events("rank_lost", "epoch_aborted", "job_finished"), sep="\n")
    exit_with_bug("WRONG: a connection that was idle since the last epoch fails the next one")
job.finish_job()
