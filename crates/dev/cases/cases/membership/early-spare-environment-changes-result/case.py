import os
import sys

from namespace_cluster import Cluster
from verdict import compare_values, exit_with_result, is_control, require_precondition

build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 2, "--parity", 1, "--spares", 2, "--snapshot", "regions", "--checkpoint-interval", "200ms",
           "--failure-timeout", "5s"]
# The program's increment and umask on each host.
SETTINGS = [("3", 0o077), ("5", 0o022), (None, 0o027), ("7", 0o002), ("9", 0o007)]
cluster = Cluster(build_directory, f"{work_directory}/job", len(SETTINGS), options, [f"{work_directory}/model"], gate_steps=[100])
environment = cluster.environment
for host, (increment, umask) in enumerate(SETTINGS):
    cluster.environment = {**environment, **({"MODEL_INCREMENT": increment} if increment else {})}
    os.umask(umask)
    cluster.start_agent(host)


def wait_for_new_epochs():
    count = len(cluster.read_events("epoch_saved")) + 2
    require_precondition(cluster.wait_until(lambda: len(cluster.read_events("epoch_saved")) >= count, 60), "no epoch is saved")


wait_for_new_epochs()
workers = cluster.get_hosts("worker")
for index, host in enumerate([] if is_control else workers):
    cluster.kill_hosts([host])
    require_precondition(cluster.wait_until(lambda: len(cluster.read_events("redundancy_restored")) > index, 60), "no recovery")
    wait_for_new_epochs()
cluster.open_gates()
cluster.wait_until(cluster.have_agents_exited, 60)
require_precondition(cluster.get_job_result() == "succeeded: ", cluster.get_job_result())
for rank, host in enumerate(workers):
    (increment, umask), path = SETTINGS[host], cluster.launch_directory / f"result-{rank}"
    compare_values(f"result and mode of rank {rank}", (200 * int(increment or 1), oct(0o666 & ~umask)),
                   (int(path.read_text()), oct(path.stat().st_mode & 0o777)))
exit_with_result()
