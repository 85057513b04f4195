import pathlib
import sys

from namespace_cluster import Cluster
from verdict import exit_with_bug, is_control, require_precondition

FAULTY_HOST = 6
work_directory = pathlib.Path(sys.argv[2])
cluster = Cluster(sys.argv[1], work_directory / "job", 7,
                  ["--ranks", 3, "--checkpoint-interval", "300ms"], [work_directory / "model"],
                  gate_steps=[1])
cluster.run_on_host(FAULTY_HOST, f"mount -t tmpfs tmpfs {cluster.launch_directory}")
for host in cluster.holders:
    if host == FAULTY_HOST and is_control:
        cluster.wait_until(lambda: cluster.read_events("job_started"), 90)
    cluster.start_agent(host)
has_epochs = cluster.wait_until(lambda: len(cluster.read_events("epoch_saved")) >= 5, 90)
if not has_epochs:
    require_precondition(not cluster.read_events("job_started"), "the job saves no epoch")
    require_precondition(cluster.have_agents_exited(), "the job does not start")
    print("RIGHT: the job is refused at its start")
    sys.exit(0)
print(f"spare_hosts={cluster.get_hosts('spare')}")
print(*(agent.stderr_path.read_text() for agent in cluster.all_agents), sep="")
cluster.open_gates()
require_precondition(cluster.wait_until(cluster.get_job_result, 90), "the job does not end")
print(cluster.get_job_result())
if cluster.get_job_result() != "succeeded: ":
    exit_with_bug("WRONG: a spare without the mount has ended the job at its first write")
