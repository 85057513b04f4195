"""One bridge port has an MTU of 1500 while the hosts use 9000, so it passes heartbeats and drops full segments."""
import os
import sys

from bridged_agents import BridgedAgents, run_command

build_directory, work_directory, role = sys.argv[1:]
timeout = float(os.environ.get("JOB_TIMEOUT_SECONDS", "100"))
# The timeouts are a quarter of their defaults or less. The program needs 50 s.
agents = BridgedAgents(build_directory, f"{work_directory}/{role}", 7,
                       ["--ranks", 3, "--checkpoint-interval", "1s", "--failure-timeout", "500ms",
                        "--unrecoverable-timeout", "10s", "--slow-node-timeout", "5s"],
                       [f"{work_directory}/model", 4, 4, 500])
if not agents.wait_for_events("epoch_saved", 2, 20):
    raise RuntimeError(f"INVALID CASE: {agents.describe_job()}\n{agents.stderr_path.read_text()}")
if not os.environ.get("CONTROL"):
    leader = agents.read_events("coordinator_elected")[-1]["node"]
    host = next(node["host"] for node in agents.list_nodes(role) if node["node"] != leader)
    run_command(f"ip link set port{host} mtu 1500")
if role == "spare":
    agents.kill_node(agents.list_nodes("worker")[-1])
agents.wait_for_events("job_finished", 1, timeout)
print(f"{role}: expected the node with the broken link to be replaced, and success within {timeout:.0f} s\n"
      f"{role}: got {agents.describe_job()}", *agents.stderr_path.read_text().splitlines()[-3:], sep="\n    ")
sys.exit(0 if agents.has_succeeded() and len(agents.read_events("epoch_saved")) > 3 else 1)
