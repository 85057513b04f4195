import pathlib
import signal
import struct
import sys

from namespace_cluster import Cluster
from verdict import compare_values, exit_with_result, require_precondition


def read_counts():
    return struct.unpack("qq", count_path.read_bytes())


def wait_for(description, predicate):
    require_precondition(cluster.wait_until(predicate, 60), f"timeout of {description}")


build_directory, work_directory = sys.argv[1:]
count_path = pathlib.Path(work_directory, "unprotected/counts")
count_path.parent.mkdir()
count_path.write_bytes(bytes(16))
options = ["--ranks", 1, "--parity", 1, "--spares", 1, "--checkpoint-interval", "never",
           "--unprotected-directory", count_path.parent]
cluster = Cluster(build_directory, f"{work_directory}/job", 3, options,
                  [f"{work_directory}/model", count_path])
cluster.start_agents()
wait_for("the first step", lambda: read_counts()[0] and cluster.get_hosts("worker"))
cluster.agents[cluster.get_hosts("worker")[0]].send_signal(signal.SIGSTOP)
wait_for("the successor", lambda: read_counts()[1])
first_counts = read_counts()
wait_for("its steps", lambda: read_counts()[1] > first_counts[1] + 100)
compare_values("the fenced rank has continued", False, read_counts()[0] > first_counts[0] + 1)
exit_with_result()
