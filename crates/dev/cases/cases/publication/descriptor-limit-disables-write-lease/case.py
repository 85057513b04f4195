import os
import pathlib
import signal
import sys

from namespace_cluster import Cluster
from verdict import compare_values, exit_with_result, is_control, require_precondition

build_directory, work_directory = sys.argv[1:]
log_path = pathlib.Path(work_directory, "unprotected/log")
log_path.parent.mkdir()
log_path.touch()
options = ["--ranks", 1, "--parity", 1, "--spares", 1, "--checkpoint-interval", "never", "--failure-timeout", "5s",
           "--unprotected-directory", log_path.parent]
cluster = Cluster(build_directory, f"{work_directory}/job", 3, options, [f"{work_directory}/model", log_path, 16 if is_control else 0])


def read_lines():
    return log_path.read_text().split()


cluster.start_agents()
require_precondition(cluster.wait_until(lambda: len(read_lines()) >= 10, 60), "the log has fewer than 10 lines")
host = cluster.get_hosts("worker")[0]
lost_host_name = f"host{host}"
os.kill(cluster.agents[host].pid, signal.SIGSTOP)
require_precondition(cluster.wait_until(lambda: sum(line != lost_host_name for line in read_lines()) >= 200, 90),
                     "the successor has written fewer than 200 lines")
lines = read_lines()
successor_index = next(index for index, line in enumerate(lines) if line != lost_host_name)
compare_values("lines of the lost node after its successor's start", 0, lines[successor_index:].count(lost_host_name))
exit_with_result()
