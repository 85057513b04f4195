import os
import pathlib
import subprocess
import sys
import time

from namespace_cluster import AGENT_PORT, Cluster
from verdict import compare_values, exit_with_result, is_control, require_precondition

HOST_COUNT = 4
build_directory, work_directory = sys.argv[1], pathlib.Path(sys.argv[2])
launch_directory, trigger_path = work_directory / "job/launch", work_directory / "block-all"
launch_directory.mkdir(parents=True)
server = subprocess.Popen([work_directory / "fault_file_system", launch_directory, launch_directory],
                          env={"FAULT_TRIGGERS": str(work_directory)})
while not os.path.ismount(launch_directory):
    require_precondition(server.poll() is None, "cannot mount the launch directory")
    time.sleep(0.05)
options = ["--ranks", 1, "--parity", 1, "--spares", 0, "--checkpoint-interval", "500ms", "--failure-timeout", "10s"]
cluster = Cluster(build_directory, work_directory / "job", HOST_COUNT, options,
                  [work_directory / "model", work_directory / "end"], {"STAGE": "1"})
cluster.start_agents()
first_agents = list(cluster.all_agents)
require_precondition(cluster.wait_until(lambda: cluster.read_events("epoch_saved")
                                        and len(cluster.read_events("node_started")) == HOST_COUNT, 60), "no epoch")
trigger_path.write_text(" (write|fsync) .*finished")
(work_directory / "end").touch()


def list_exited_hosts():
    return [agent.host for agent in first_agents if agent.poll() is not None]


require_precondition(cluster.wait_until(lambda: (work_directory / "blocked").exists() and list_exited_hosts(), 30),
                     "no agent exits before the marker")
early_host = list_exited_hosts()[-1]
cluster.environment["STAGE"] = "2"
if not is_control:
    early_agent = cluster.start_agent(early_host)
    # An agent listens after it has inspected the job directory. A fixed one may wait for the marker instead.
    cluster.wait_until(lambda: cluster.run_on_host(early_host, f"ss -Hltn sport = :{AGENT_PORT}"), 15)
trigger_path.unlink()
require_precondition([agent.wait(60) for agent in first_agents] == [0] * HOST_COUNT, "the first job has failed")
for host in range(HOST_COUNT):
    if is_control or host != early_host:
        cluster.start_agent(host)
agent = cluster.agents[early_host]
cluster.wait_until(lambda: agent.poll() is not None, 60)
if agent.poll():
    print(agent.stderr_path.read_text()[-300:])
compare_values("status of the early agent", 0, agent.poll())
exit_with_result()
