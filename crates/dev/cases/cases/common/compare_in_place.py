"""Runs a command under mpiexec, then under `respare run` in its launch directory with node kills, and compares both.

Exits with 0 if the exit status, stdout and files are equal. With CONTROL=1 and --control-without-kills, no node is killed.
"""
import argparse
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import time

from harness import Job, describe_difference, read_tree


class InPlaceJob(Job):
    """A job without --output-directory."""

    def __init__(self, build_directory, launch_directory, options, command, timeout):
        self.launch_directory = self.output_directory = pathlib.Path(launch_directory)
        self.event_path = pathlib.Path(f"{launch_directory}.events.jsonl")
        self.stdout_path = pathlib.Path(f"{launch_directory}.stdout")
        self.stderr_path = pathlib.Path(f"{launch_directory}.stderr")
        self.deadline = time.monotonic() + timeout
        self.killed_pids = set()
        self.process = subprocess.Popen(
            [f"{build_directory}/respare", "run", "--events", self.event_path, "--transfer-threads", "1",
             *map(str, options), "--", *map(str, command)],
            cwd=launch_directory, stdin=subprocess.DEVNULL,
            stdout=self.stdout_path.open("wb"), stderr=self.stderr_path.open("wb"))

    def has_full_redundancy(self):
        """Returns whether every killed node is fenced, rebuilt and no longer a voter."""
        events = self.read_events()
        killed_nodes = {e["node"] for e in events if e["event"] == "node_started" and e["pid"] in self.killed_pids}
        fenced_nodes = {e["node"] for e in events if e["event"] == "node_fenced"}
        transitions = [e["event"] for e in events if e["event"] in ("node_fenced", "redundancy_restored")]
        voter_lists = [[], *(e["nodes"] for e in events if e["event"] == "voters_changed")]
        return (killed_nodes <= fenced_nodes and transitions[-1:] != ["node_fenced"]
                and killed_nodes.isdisjoint(voter_lists[-1]))

    def wait_for_exit(self):
        try:
            return self.process.wait(max(0.1, self.deadline - time.monotonic()))
        except subprocess.TimeoutExpired:
            self.process.send_signal(signal.SIGINT)
            self.process.wait()
            return None


def parse_arguments():
    parser = argparse.ArgumentParser()
    parser.add_argument("build_directory")
    parser.add_argument("work_directory", type=pathlib.Path)
    parser.add_argument("--ranks", default="2")
    parser.add_argument("--kill-steps", default="60,140", help="kill a worker once an epoch with each step is saved")
    parser.add_argument("--kill-delay", type=float, default=0.1, help="seconds from that epoch to the kill")
    parser.add_argument("--kill-text", help="kill one worker once stderr contains this text, instead of at --kill-steps")
    parser.add_argument("--worker-index", type=int, default=0, help="the worker to kill")
    parser.add_argument("--checkpoint-interval", default="250ms")
    parser.add_argument("--launcher", default="mpiexec.openmpi --allow-run-as-root --oversubscribe --bind-to none")
    parser.add_argument("--job-option", action="append", default=[])
    parser.add_argument("--input-directory")
    parser.add_argument("--reset-command", help="a shell command that precedes each of the two runs")
    parser.add_argument("--control-without-kills", action="store_true")
    parser.add_argument("--accept-refusal", action="store_true", help="pass if the status is 2 before any kill")
    parser.add_argument("--timeout", type=float, default=40)
    parser.add_argument("--command", nargs=argparse.REMAINDER)
    return parser.parse_args()


def compare_runs():
    arguments = parse_arguments()
    plain_directory, launch_directory = (arguments.work_directory / name for name in ("plain", "protected"))
    for directory in (plain_directory, launch_directory):
        if arguments.input_directory:
            shutil.copytree(arguments.input_directory, directory)
        directory.mkdir(parents=True, exist_ok=True)
    subprocess.run(arguments.reset_command or "true", shell=True, check=True)
    plain = subprocess.run([*arguments.launcher.split(), "-n", arguments.ranks, *arguments.command], cwd=plain_directory,
                           capture_output=True, timeout=arguments.timeout, stdin=subprocess.DEVNULL,
                           env={**os.environ, "STEP_MICROSECONDS": "0"}, check=False)
    if plain.returncode:
        sys.exit(f"INVALID CASE: mpiexec exited with {plain.returncode}: {plain.stderr[-600:]}")
    subprocess.run(arguments.reset_command or "true", shell=True, check=True)
    job = InPlaceJob(arguments.build_directory, launch_directory,
                     ["--ranks", arguments.ranks, "--parity", 1, "--spares", 3, "--failure-timeout", "5s",
                      "--checkpoint-interval", arguments.checkpoint_interval, *arguments.job_option],
                     arguments.command, arguments.timeout)
    conditions = [lambda step=int(step): job.wait_for_saved_step(step) for step in arguments.kill_steps.split(",") if step]
    if arguments.kill_text:
        conditions = [lambda: job.wait_until(lambda: arguments.kill_text in job.stderr_path.read_text(errors="replace"))]
    if arguments.control_without_kills and os.environ.get("CONTROL") == "1":
        conditions = []
    for wait_for_condition in conditions:
        if job.wait_until(job.has_full_redundancy) and wait_for_condition():
            time.sleep(arguments.kill_delay)
            job.kill_node(job.get_live_nodes("worker")[arguments.worker_index])
    status = job.wait_for_exit()
    restored_steps = [event["step"] for event in job.read_events("recovery_started")]
    summary = f"status={status} kill_count={len(job.killed_pids)} restored_steps={restored_steps}"
    if status == 2 and arguments.accept_refusal and not job.killed_pids:
        return print(f"REFUSED {summary}\n{job.get_stderr_tail(2)}")
    if status != 0:
        sys.exit(f"{'HANG' if status is None else 'FAILED'}: expected status=0, got {summary}\n{job.get_stderr_tail()}")
    expected, actual = read_tree(plain_directory, None), read_tree(launch_directory, None)
    expected["<stdout>"], actual["<stdout>"] = ("", plain.stdout), ("", job.stdout_path.read_bytes())
    differences = [describe_difference(name, expected.get(name), actual.get(name))
                   for name in sorted({*expected, *actual}) if expected.get(name) != actual.get(name)]
    if differences:
        sys.exit("\n".join([f"SILENTLY WRONG {summary} difference_count={len(differences)}", *differences[:6]]))
    if len(restored_steps) < len(conditions):
        sys.exit(f"INVALID CASE: fewer than {len(conditions)} recoveries: {summary}")
    print(f"RIGHT {summary} file_count={len(expected) - 1}")


if __name__ == "__main__":
    compare_runs()
