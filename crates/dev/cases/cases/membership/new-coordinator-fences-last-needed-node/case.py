import time

from namespace_cluster import run_shell
from outage_job import OutageJob
from verdict import exit_with_bug, is_control, require_precondition

options = ["--parity", 1, "--spares", 2, "--checkpoint-interval", "500ms"]
job = OutageJob(options, file_name="log", rank_count=3, host_count=6)
job.start_agents()
job.wait_for_event("epoch_saved", 2)
voter_hosts = set(map(job.get_host_of_node, job.read_events("voters_changed")[-1]["nodes"]))
leader_host = job.get_leader_host()
[crashed_host] = set(job.get_hosts("worker") + job.get_hosts("parity")) - voter_hosts
late_host = min(voter_hosts - {leader_host}) if is_control else leader_host
require_precondition(not job.read_events("node_fenced"), "a node is fenced before the faults")

job.configure_switch_ports("port", "nomaster")
job.kill_hosts([crashed_host])
time.sleep(3.5)
for host in set(job.holders) - {crashed_host, late_host}:
    run_shell(f"ip link set port{host} master bridge0")
job.wait_until(lambda: job.read_events("outage_detected"), 60)
run_shell(f"ip link set port{late_host} master bridge0")
# The crashed host has rebooted, and refuses connections.
run_shell(f"ip link set port{crashed_host} master bridge0")

job.wait_until(lambda: job.read_events("recovery_completed", "job_finished"), 120)
print(*job.read_events("coordinator_elected", "node_fenced", "outage_detected"), sep="\n")
if job.get_job_result():
    print(job.get_job_result())
    exit_with_bug("WRONG: one crash during a short network outage has lost the job")
job.wait_for_new_epoch()
job.end_path.touch()
job.wait_for_event("job_finished")
job.check_value("result", job.get_job_result(), "succeeded: ")
