import os
import pathlib
import signal
import subprocess
import sys
import time

from namespace_cluster import Cluster
from verdict import exit_with_bug, is_control, require_precondition

work_directory = pathlib.Path(sys.argv[2])
launch_directory, backing_directory = work_directory / "job/launch", work_directory / "backing"
launch_directory.mkdir(parents=True)
backing_directory.mkdir()
server = subprocess.Popen([work_directory / "fault_file_system", backing_directory,
                           launch_directory], env={"FAULT_TRIGGERS": work_directory})
while not os.path.ismount(launch_directory):
    require_precondition(server.poll() is None, "cannot mount the file system")
    time.sleep(0.05)
options = ["--ranks", 2, "--parity", 1, "--spares", 1, "--checkpoint-interval", "500ms"]
cluster = Cluster(sys.argv[1], work_directory / "job", 4, options, [work_directory / "model"],
                  gate_steps=[1, 2])


def wait_for(description, predicate):
    if not cluster.wait_until(predicate, 40):
        print(*(agent.stderr_path.read_text() for agent in cluster.all_agents))
        require_precondition(False, f"timeout: {description}")


cluster.start_agents()
wait_for("step 0 is published", lambda: len(list(backing_directory.glob("result-*"))) == 16)
epoch_count = len(cluster.read_events("epoch_saved"))
wait_for("an epoch", lambda: len(cluster.read_events("epoch_saved")) > epoch_count)
wait_for("the spare", lambda: cluster.get_hosts("spare"))
publisher_host, slow_host = cluster.get_hosts("worker")

# Worker 1 begins its publication with this lookup, and worker 0 waits for its plan.
fault_path = work_directory / f"block-{cluster.agents[slow_host].pid}"
fault_path.with_suffix(".new").write_text("^publisher getattr .*/publisher$")
fault_path.with_suffix(".new").rename(fault_path)
cluster.gates.open_gates(1)
wait_for("the publication blocks", (work_directory / "blocked").exists)
result_path = backing_directory / "result-0"
require_precondition("step 0" in result_path.read_text(), "step 1 is published already")
result_path.write_text("version of the user\n")
cluster.signal_host(publisher_host, signal.SIGKILL if is_control else signal.SIGTERM)
wait_for("worker 0 exits", lambda: cluster.agents[publisher_host].poll() is not None)
fault_path.unlink()
cluster.open_gates()
wait_for("the agents' exit", cluster.have_agents_exited)

copies = [path for path in backing_directory.rglob("*")
          if path.is_file() and b"file 0 of step 1" in path.read_bytes()]
print(cluster.agents[publisher_host].stderr_path.read_text()[-500:])
print(f"result={cluster.get_job_result()!r} copies_of_program_version={len(copies)}")
if not copies:
    exit_with_bug("WRONG: the program's saved version of result-0 exists nowhere")
