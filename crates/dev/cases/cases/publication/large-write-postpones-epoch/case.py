"""Checks that an epoch waits for the close of a restart, and that the next command names a restart that a kill interrupts."""
import json
import pathlib
import signal
import subprocess
import sys

from faults import kill_process_groups
from harness import Job
from verdict import compare_values, exit_with_bug, exit_with_result, require_precondition

RESTART_MEBIBYTES = 256
build_directory, work_directory, launch_directory, model = sys.argv[1:]
restart = pathlib.Path(launch_directory, "restart")
job = Job(build_directory, launch_directory, ["--ranks", 1, "--checkpoint-interval", "2s", "--failure-timeout", "10s"],
          [model, RESTART_MEBIBYTES], timeout=120, is_in_place=True, gate_steps=[1000000], log_prefix=f"{work_directory}/job")


def run_command(*arguments):
    return subprocess.run([f"{build_directory}/respare", *arguments], cwd=launch_directory, stdin=subprocess.DEVNULL,
                          capture_output=True, text=True, timeout=60, check=False)


def is_postponed():
    names = [event["event"] for event in job.read_events() if event["event"].startswith("epoch_")]
    return names[-1:] == ["epoch_postponed"] and json.loads(run_command("status", "--json").stdout)["postponed"] is not None


def is_restart_published():
    try:
        return restart.stat().st_size == RESTART_MEBIBYTES << 20
    except FileNotFoundError:
        return False


if not job.wait_until(is_postponed):
    exit_with_bug("NO EPOCH IS POSTPONED")
compare_values("publication of a whole restart", True, job.wait_until(is_restart_published))
require_precondition(job.wait_until(is_postponed), "no later epoch is postponed")
job.process.send_signal(signal.SIGSTOP)
kill_process_groups([event["pid"] for event in job.read_events("node_started")])
job.process.kill()
job.process.wait()

# The agents can still hold their locks when the first command starts.
messages = "".join(run_command("run", "--ranks", "1", "--", model, "exit").stderr for _ in range(2))
print(messages, end="")
compare_values("warnings that name the restart", 1, messages.count('its last changes of these files: "restart".'))
exit_with_result()
