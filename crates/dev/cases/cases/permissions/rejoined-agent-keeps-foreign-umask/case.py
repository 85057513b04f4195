import os
import signal
import sys

from namespace_cluster import Cluster
from verdict import compare_values, exit_with_result, is_control, require_precondition

HOST_COUNT, SHARING_HOST = 5, 1
build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 2, "--parity", 1, "--spares", 2, "--snapshot", "regions",
           "--checkpoint-interval", "200ms", "--failure-timeout", "2s"]
cluster = Cluster(build_directory, f"{work_directory}/job", HOST_COUNT, options,
                  [f"{work_directory}/model"], gate_steps=[100])
for host in range(HOST_COUNT):
    os.umask(0o002 if host == SHARING_HOST and not is_control else 0o077)
    cluster.start_agent(host)


def wait_for_recovery(count):
    def has_recovered():
        return len(cluster.read_events("redundancy_restored")) >= count

    require_precondition(cluster.wait_until(has_recovered, 60), "no recovery")
    target = len(cluster.read_events("epoch_saved")) + 2
    is_saved = cluster.wait_until(lambda: len(cluster.read_events("epoch_saved")) >= target, 60)
    require_precondition(is_saved, "no epoch is saved")


wait_for_recovery(0)
first_workers = cluster.get_hosts("worker")
require_precondition(SHARING_HOST in first_workers, f"the workers are {first_workers}")
shared_rank = first_workers.index(SHARING_HOST)
private_rank = 1 - shared_rank
cluster.kill_hosts([SHARING_HOST])
wait_for_recovery(1)
paused_host = cluster.get_hosts("worker")[shared_rank]
cluster.signal_host(paused_host, signal.SIGSTOP)
wait_for_recovery(2)
cluster.signal_host(paused_host, signal.SIGCONT)
has_rejoined = cluster.wait_until(lambda: cluster.get_hosts("spare") == [paused_host], 60)
require_precondition(has_rejoined, "the paused host has not rejoined")
cluster.kill_hosts([first_workers[private_rank]])
wait_for_recovery(3)
cluster.open_gates()
cluster.wait_until(cluster.have_agents_exited, 60)
require_precondition(cluster.get_job_result() == "succeeded: ", cluster.get_job_result())
mode = (cluster.launch_directory / f"result-{private_rank}").stat().st_mode & 0o777
compare_values("mode of the private worker's file", oct(0o600), oct(mode))
exit_with_result()
