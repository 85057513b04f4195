from outage_job import OutageJob
from verdict import exit_with_bug, is_control, require_precondition

options = ["--failure-timeout", "4s", "--checkpoint-interval", "500ms"]
job = OutageJob([*options, "--parity", 1, "--spares", 1], "log", rank_count=2, host_count=4)
job.start_agents()
job.wait_for_event("epoch_saved", 3)
job.require_condition("has_spare", lambda: job.get_hosts("spare"))
host, peer = job.get_hosts("worker")
require_precondition(job.get_leader_host() not in (host, peer), "a worker is the leader")
job.add_input_rule(host, [peer], "drop" if is_control else "meta l4proto tcp reject with tcp reset")
job.require_condition("has_reacted", lambda: job.read_events("node_fenced", "job_finished"))
if job.get_job_result():
    print(*job.read_events("rank_lost", "node_fenced", "job_finished"), sep="\n")
    exit_with_bug("WRONG: one rejecting link has ended the job, and no node was replaced")
job.wait_for_new_epoch()
job.finish_job()
