"""A worker that lacks the program in generation 0 must leave, like one that lacks it in a later generation."""
import json
import signal
import socket

from compile_and_compare import *

AGENT_COUNT = 4
# Roles follow the addresses: this agent becomes a worker.
FAULTY_AGENT_INDEX = 1


def stop_agent(agent):
    if agent.poll() is None:
        agent.send_signal(signal.SIGINT)
        agent.wait()


require_precondition(subprocess.run(["unshare", "--mount", "true"], check=False).returncode == 0, "unshare --mount failed")
program_directory, launch_directory = create_directory("software"), create_directory("launch")
model = compile_source(output_name="software/model")
expected_stdout = run_mpiexec("reference", [model])
secret_path, event_path, stdout_path = (work_directory / name for name in ("secret", "events.jsonl", "stdout"))
secret_path.write_text(os.urandom(24).hex())
secret_path.chmod(0o600)
with socket.create_server(("", 0)) as listener:
    port = listener.getsockname()[1]
hiding_prefix = ["unshare", "--mount", "sh", "-ec", 'mount -t tmpfs tmpfs "$0"; exec "$@"', program_directory]
agents = []
for index in range(AGENT_COUNT):
    agents.append(subprocess.Popen(
        [*(hiding_prefix if index == FAULTY_AGENT_INDEX and not is_control else []), respare, "agent",
         "--seeds", f"127.0.0.1:{port}", "--listen", f"127.0.0.{index + 1}:{port}", "--secret-file", secret_path,
         "--events", event_path, "--ranks", "2", "--parity", "1", "--spares", "1", "--failure-timeout", "5s",
         "--", "env", "OMP_NUM_THREADS=1", model],
        cwd=launch_directory, stdin=subprocess.DEVNULL, stdout=stdout_path.open("ab"),
        stderr=(work_directory / "stderr").open("ab"), start_new_session=True))
    atexit.register(stop_agent, agents[-1])
statuses = [agent.wait(60) for agent in agents]
events = [json.loads(line) for line in event_path.read_text().splitlines()]
faulty_node = next(event["node"] for event in events
                   if event["event"] == "node_started" and event["pid"] == agents[FAULTY_AGENT_INDEX].pid)
require_precondition(any(event.get("role") == "worker" and event["node"] == faulty_node for event in events),
                     f"node {faulty_node} was no worker")
print([event["message"] for event in events if event["event"] == "job_finished"][:1])
compare_values("job with one worker without the program", (0, expected_stdout), (statuses[0], stdout_path.read_text().strip()))
exit_with_result()
