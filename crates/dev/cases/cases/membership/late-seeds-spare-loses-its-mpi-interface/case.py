from outage_job import OutageJob
from verdict import compare_values, exit_with_result, is_control, require_precondition

SPARE_HOST = 3
job = OutageJob(["--parity", 1, "--spares", 0, "--checkpoint-interval", "500ms", "--failure-timeout", "10s"],
                rank_count=2, host_count=4)
job.add_mpi_network()
for host in range(SPARE_HOST):
    job.start_agent(host)
job.wait_for_event("epoch_saved")
if not is_control:
    job.run_on_host(SPARE_HOST, "ip link set eth1 down; ip link set eth1 name ens5 up")
    job.environment["OMPI_MCA_btl_tcp_if_include"] = "ens5"
job.start_agent(SPARE_HOST)
require_precondition(job.wait_until(lambda: SPARE_HOST in job.get_hosts("spare"), 60), "the spare does not join")
job.kill_hosts([next(host for host in job.get_hosts("worker") if host != job.get_leader_host())])
job.wait_for_event("node_fenced")
epoch_count = len(job.read_events("epoch_saved"))
has_epochs = job.wait_until(lambda: len(job.read_events("epoch_saved")) > epoch_count + 2, 150)
print(f"result={job.get_job_result()}")
if not has_epochs and "Unknown interface name" in job.agents[SPARE_HOST].stderr_path.read_text():
    print("WRONG: the spare's rank has the interface of another host")
compare_values("epochs with the spare as a worker", True, has_epochs and SPARE_HOST in job.get_hosts("worker"))
exit_with_result()
