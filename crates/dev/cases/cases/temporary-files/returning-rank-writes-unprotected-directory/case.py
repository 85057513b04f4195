import os
import pathlib
import signal
import sys

from namespace_cluster import Cluster

build_directory, work_directory = sys.argv[1:]
path = pathlib.Path(work_directory, "unprotected/log").resolve()
path.parent.mkdir()
path.touch()
source_path = path.with_name("source")
source_path.write_text("x")
options = ["--ranks", 1, "--parity", 1, "--spares", 1, "--checkpoint-interval", "1h", "--unprotected-directory", path.parent]
cluster = Cluster(build_directory, f"{work_directory}/job", 4, options, [f"{work_directory}/model", path, source_path])
cluster.start_agents()
assert cluster.wait_until(lambda: cluster.read_events("epoch_saved") and path.stat().st_size, 60), "no epoch within 60 s"
rank_pid = cluster.read_events("rank_started")[0]["pid"]
descriptors = [link.name for link in pathlib.Path(f"/proc/{rank_pid}/fd").iterdir() if link.resolve() == path]
cluster.signal_host(cluster.get_hosts("worker")[0], signal.SIGSTOP)
assert cluster.wait_until(lambda: cluster.read_events("recovery_completed"), 60), "no recovery within 60 s"


def read_position():
    try:
        return sum(int(pathlib.Path(f"/proc/{rank_pid}/fdinfo/{number}").read_text().split()[1]) for number in descriptors)
    except OSError:
        return 0


position = read_position()
os.kill(rank_pid, signal.SIGKILL if os.environ.get("CONTROL") == "1" else signal.SIGCONT)
if cluster.wait_until(lambda: read_position() > position, 10):
    sys.exit("WRONG: the fenced rank has written to the unprotected file")
