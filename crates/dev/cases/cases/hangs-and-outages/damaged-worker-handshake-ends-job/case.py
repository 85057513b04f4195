from outage_job import OutageJob
from verdict import exit_with_bug, is_control, require_precondition

# The byte follows a TCP header of 32 bytes, and the prefix of a frame or the magic of a greeting.
BYTE_OFFSET = 32 + 17

options = ["--failure-timeout", "4s", "--checkpoint-interval", "500ms"]
job = OutageJob([*options, "--parity", 1, "--spares", 1], "log", rank_count=2, host_count=4)
job.add_mpi_network()
job.start_agents()
job.wait_for_event("epoch_saved", 3)
job.require_condition("has_spare", lambda: job.get_hosts("spare"))
host, peer = job.get_hosts("worker")
require_precondition(job.get_leader_host() not in (host, peer), "a worker is the leader")
action = "drop" if is_control else f"@th,{8 * BYTE_OFFSET},16 set 0x5aa5"
job.add_input_rule(host, [peer], f"meta l4proto tcp meta length > 72 {action}")
job.require_condition("has_reacted", lambda: job.read_events("node_fenced", "job_finished"))
if job.get_job_result():
    print(*job.read_events("rank_lost", "node_fenced", "job_finished"), sep="\n")
    exit_with_bug("WRONG: one damaging link has ended the job, and no node was replaced")
job.wait_for_new_epoch()
job.finish_job()
