import contextlib
import os
import pathlib
import re
import signal
import sys

from harness import Job
from verdict import compare_values, exit_with_result, is_control, require_precondition


def list_descendants(pid):
    paths = pathlib.Path(f"/proc/{pid}/task").glob("*/children")
    children = [int(child) for path in paths for child in path.read_text().split()]
    return children + [descendant for child in children for descendant in list_descendants(child)]


def read_status_field(pid, name):
    return re.search(rf"{name}:\s(\w+)", pathlib.Path(f"/proc/{pid}/status").read_text())[1]


def wait_for(description, predicate):
    require_precondition(job.wait_until(predicate), f"timeout of {description}")


build_directory, work_directory, *command = sys.argv[1:]
options = ["--ranks", 2, "--spares", 1, "--checkpoint-interval", "500ms"]
job = Job(build_directory, f"{work_directory}/job", options, command, gate_steps=[400],
          environment={"STEP_MICROSECONDS": "1000"})
wait_for("step 20", lambda: job.has_saved_step(20))
node = job.get_live_nodes("worker")[1]
agent_pid = next(event["pid"] for event in job.read_events("node_started") if event["node"] == node)
# The stop stands for an agent that waits for a CPU.
os.kill(agent_pid, signal.SIGSTOP)
thread_ids = os.listdir(f"/proc/{agent_pid}/task")
wait_for("the stop", lambda: all(read_status_field(it, "State") == "T" for it in thread_ids))
for pid in list_descendants(agent_pid):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGTERM)
wait_for("kill 0", lambda: is_control
         or int(read_status_field(agent_pid, "ShdPnd"), 16) >> (signal.SIGTERM - 1) & 1)
os.kill(agent_pid, signal.SIGTERM)
os.kill(agent_pid, signal.SIGCONT)
status = job.wait_for_exit()
compare_values("status and steps", (0, ["500"]),
               (status, re.findall(r"step_count (\d+)", job.stdout_path.read_text())))
exit_with_result()
