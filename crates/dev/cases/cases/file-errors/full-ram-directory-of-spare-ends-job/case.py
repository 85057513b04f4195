"""A spare whose /dev/shm is full must give way to the other spare."""
import os
import signal
import sys

from namespace_cluster import Cluster

build_directory, work_directory = sys.argv[1:]
options = ["--ranks", 3, "--parity", 2, "--spares", 2, "--checkpoint-interval", "500ms"]
cluster = Cluster(build_directory, f"{work_directory}/job", 7, options, [f"{work_directory}/model"])
cluster.start_agents()
if not cluster.wait_until(lambda: len(cluster.read_events("epoch_saved")) >= 2, 60):
    print("INVALID CASE: fewer than 2 epoch_saved events")
    sys.exit(2)
has_fault = os.environ.get("CONTROL") != "1"
assignments = cluster.get_assignments()
first_spare = min(cluster.get_hosts("spare"), key=lambda host: assignments[host]["node"])
if has_fault:
    cluster.run_on_host(first_spare, "mount -o remount,size=16m /dev/shm; "
                                     "cat /dev/zero > /dev/shm/other-job 2> /dev/null || true")
cluster.signal_host(cluster.get_hosts("worker")[1], signal.SIGKILL)
cluster.wait_until(cluster.get_job_result, 120)
result = cluster.get_job_result()
print(f"{result=}, expected 'succeeded: '")
expected = "".join(f"{3 * step}\n" for step in range(300))
paths = [cluster.launch_directory / f"log-{rank}" for rank in range(3)]
if result != "succeeded: " or any(path.read_text() != expected for path in paths):
    sys.exit("WRONG: a full /dev/shm on one host ended the job")
