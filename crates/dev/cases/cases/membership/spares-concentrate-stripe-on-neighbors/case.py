"""Both spares, on the last two hosts, replace workers of one stripe. Those workers' hosts return, and the last 4 hosts fail."""
from outage_job import OutageJob

NEIGHBORS = range(10, 14)
job = OutageJob(["--stripe-width", 4, "--spares", 0, "--checkpoint-interval", "1s", "--failure-timeout", "10s"], rank_count=8, host_count=12)


def list_members(stripe):
    return [host for host, event in job.get_assignments().items() if event["stripe"] == stripe]


def is_settled(spare_count):
    """Returns whether an epoch has followed the last change of a role."""
    return len(job.get_hosts("spare")) == spare_count and job.read_events("node_fenced", "epoch_saved")[-1]["event"] == "epoch_saved"


job.start_agents()
job.wait_for_event("epoch_saved")
for host in (12, 13):
    job.create_host(host)
    job.start_agent(host)
job.require_condition("has_2_spares", lambda: is_settled(2))
stripe = job.get_assignments()[11]["stripe"]
victims = sorted(set(job.get_hosts("worker")) & set(list_members(stripe)))[:2]
job.kill_hosts(victims)
job.require_condition("has_used_both_spares", lambda: is_settled(0))
job.check_value("neighbor_count", len(set(list_members(stripe)) & set(NEIGHBORS)), 3)
job.check_value("has_warned", any("neighboring hosts" in event["reason"] for event in job.read_events("protection_reduced")), True)

for host in victims:
    job.start_agent(host)
job.require_condition("has_moved_a_member", lambda: len(set(list_members(stripe)) & set(NEIGHBORS)) == 2 and is_settled(2))
moved_hosts = job.list_faulty_hosts()
job.require_condition("has_rejoined", lambda: set(moved_hosts) <= job.get_assignments().keys())
job.kill_hosts(NEIGHBORS)
job.require_condition("has_lost_the_neighbors", lambda: not job.get_assignments().keys() & set(NEIGHBORS))
job.wait_for_new_epoch()
job.finish_job(faulty_hosts=moved_hosts)
