"""The network interface of one parity node overwrites two bytes in 1% of the full segments that it receives."""
import os
import sys

from bridged_agents import BridgedAgents, run_command

build_directory, work_directory = sys.argv[1:]
# The timeouts are a quarter of their defaults. The program needs 70 s.
agents = BridgedAgents(build_directory, f"{work_directory}/job", 7,
                       ["--ranks", 3, "--checkpoint-interval", "1s", "--failure-timeout", "500ms",
                        "--unrecoverable-timeout", "30s", "--slow-node-timeout", "15s"],
                       [f"{work_directory}/model"])
if not agents.wait_for_events("epoch_saved", 2, 20):
    raise RuntimeError(f"INVALID CASE: {agents.describe_job()}\n{agents.stderr_path.read_text()}")
if not os.environ.get("CONTROL"):
    rules = """table ip fault { chain input { type filter hook input priority 0;
               meta l4proto tcp meta length > 4000 numgen random mod 100 == 0 @th,1024,16 set 0x5aa5; }; }\n"""
    run_command(f"ip netns exec dataplane{agents.list_nodes('parity')[-1]['host']} nft -f -", input=rules.encode())
agents.wait_for_events("job_finished", 1, 95)
print(f"expected: the parity node with the broken link is replaced, and the job succeeds\ngot: {agents.describe_job()}")
sys.exit(0 if agents.has_succeeded() else 1)
