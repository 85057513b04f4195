"""Takes the bridge down for twice the failure timeout."""
import os
import pathlib
import sys

from namespace_cluster import Cluster, run_shell

build_directory, work_directory = sys.argv[1:]
flag_directory = pathlib.Path(work_directory, "flags")
flag_directory.mkdir()
options = ["--ranks", 2, "--parity", 1, "--spares", 0, "--checkpoint-interval", "1h",
           "--unprotected-directory", flag_directory]
command = [f"{work_directory}/model", flag_directory / "stop"]
cluster = Cluster(build_directory, f"{work_directory}/job", 3, options, command)
cluster.start_agents()
if not cluster.wait_until(lambda: cluster.read_events("epoch_saved"), 60):
    print("INVALID CASE: no epoch_saved event")
    sys.exit(2)
if os.environ.get("CONTROL") != "1":
    run_shell("ip link set bridge0 down")
cluster.wait_until(cluster.get_job_result, 4)
run_shell("ip link set bridge0 up")
# No event marks the return of a coordinator that keeps its term.
cluster.wait_until(cluster.get_job_result, 6)
(flag_directory / "stop").touch()
cluster.wait_until(cluster.get_job_result, 90)
result = cluster.get_job_result()
print(f"{result=}, expected 'succeeded: '")
if any("epoll_wait: Interrupted" in agent.stderr_path.read_text() for agent in cluster.all_agents):
    sys.exit("WRONG: epoll_wait failed with EINTR although nobody signalled the job")
sys.exit(0 if result == "succeeded: " else 2)
