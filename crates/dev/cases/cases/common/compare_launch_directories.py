"""Compares the launch directory and stdout of a job with those of a reference run.

Unlike harness.py it uses the default output directory, and can kill any worker after a stderr marker."""
import argparse
import os
import pathlib
import shlex
import subprocess
import sys
import time

from harness import Job, describe_difference, read_tree


class LaunchDirectoryJob(Job):
    """A job without --output-directory."""

    def __init__(self, build_directory, launch_directory, options, command, timeout):
        self.launch_directory = self.output_directory = pathlib.Path(launch_directory)
        self.launch_directory.mkdir(parents=True, exist_ok=True)
        self.event_path = pathlib.Path(f"{launch_directory}.events.jsonl")
        self.stdout_path = pathlib.Path(f"{launch_directory}.stdout")
        self.stderr_path = pathlib.Path(f"{launch_directory}.stderr")
        self.deadline = time.monotonic() + timeout
        self.killed_pids = set()
        self.process = subprocess.Popen(
            [f"{build_directory}/respare", "run", "--events", self.event_path, *map(str, options), "--",
             *map(str, command)], cwd=launch_directory, stdin=subprocess.DEVNULL,
            stdout=self.stdout_path.open("wb"), stderr=self.stderr_path.open("wb"))


def compare_launch_directories():
    parser = argparse.ArgumentParser()
    parser.add_argument("build_directory")
    parser.add_argument("work_directory", type=pathlib.Path)
    parser.add_argument("--ranks", default="2")
    parser.add_argument("--interval", default="250ms")
    parser.add_argument("--failure-timeout", default="5s")
    parser.add_argument("--options", default="", help="further options of `respare run`")
    parser.add_argument("--reference", choices=["mpiexec", "respare", "no-epochs"], default="mpiexec",
                        help="respare: the same job without kills; no-epochs: also without checkpoints")
    parser.add_argument("--kill-steps", default="", help="kill a worker once each of these steps is saved")
    parser.add_argument("--kill-marker", help="kill a worker once stderr contains this text")
    parser.add_argument("--kill-delay", type=float, default=0.1)
    parser.add_argument("--worker-index", type=int, default=-1)
    parser.add_argument("--timeout", type=float, default=40)
    parser.add_argument("--accept-refusal", action="store_true", help="pass if respare ends the job with status 2")
    parser.add_argument("--command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    work_directory = arguments.work_directory.absolute()
    options = ["--ranks", arguments.ranks, "--parity", 1, "--spares", 3, "--checkpoint-interval", arguments.interval,
               "--failure-timeout", arguments.failure_timeout, *shlex.split(arguments.options)]
    (work_directory / "reference").mkdir(parents=True, exist_ok=True)
    launcher = ["mpiexec.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", arguments.ranks]
    if arguments.reference != "mpiexec":
        launcher = [f"{arguments.build_directory}/respare", "run", *map(str, options), "--"]
    if arguments.reference == "no-epochs":
        launcher[launcher.index("--checkpoint-interval") + 1] = "never"
    reference = subprocess.run([*launcher, *arguments.command], cwd=work_directory / "reference", capture_output=True,
                               timeout=arguments.timeout, stdin=subprocess.DEVNULL,
                               env={**os.environ, **({"STEP_MICROSECONDS": "0"} if arguments.reference != "respare" else {})}, check=False)
    if reference.returncode == 2 and arguments.accept_refusal and arguments.reference == "respare":
        return print("REFUSED status=2")
    if reference.returncode:
        sys.exit(f"INVALID CASE: the reference exited with {reference.returncode}: {reference.stderr[-600:]}")
    job = LaunchDirectoryJob(arguments.build_directory, work_directory / "protected", options, arguments.command,
                             arguments.timeout)
    conditions = [lambda step=int(step): job.wait_for_saved_step(step) for step in arguments.kill_steps.split(",") if step]
    if arguments.kill_marker:
        conditions.append(lambda: job.wait_until(lambda: arguments.kill_marker in job.stderr_path.read_text()))
    for wait_for_condition in conditions:
        if wait_for_condition():
            time.sleep(arguments.kill_delay)
            job.kill_node(job.get_live_nodes("worker")[arguments.worker_index])
    status = job.wait_for_exit()
    restored_steps = [event["step"] for event in job.read_events("recovery_started")]
    summary = f"status={status} kill_count={len(job.killed_pids)} restored_steps={restored_steps}"
    if status == 2 and arguments.accept_refusal:
        return print(f"REFUSED {summary}\n{job.get_stderr_tail(1)}")
    if status != 0:
        sys.exit(f"{'HANG' if status is None else 'FAILED'} {summary}, expected status 0\n{job.get_stderr_tail()}")
    expected, actual = read_tree(work_directory / "reference", None), read_tree(job.launch_directory, None)
    if arguments.reference == "mpiexec":
        # mpiexec does not order the lines of different ranks.
        normalize_stdout = lambda text: b"".join(sorted(text.splitlines(True)))
    else:
        normalize_stdout = bytes
    expected["<stdout>"] = ("", normalize_stdout(reference.stdout))
    actual["<stdout>"] = ("", normalize_stdout(job.stdout_path.read_bytes()))
    differences = [describe_difference(name, expected.get(name), actual.get(name))
                   for name in sorted({*expected, *actual}) if expected.get(name) != actual.get(name)]
    if differences:
        sys.exit("\n  ".join([f"SILENTLY WRONG {summary} difference_count={len(differences)}", *differences[:4]]))
    if len(restored_steps) < len(conditions):
        sys.exit(f"INVALID CASE: fewer than {len(conditions)} recoveries: {summary}")
    print(f"RIGHT {summary} file_count={len(expected) - 1}")


if __name__ == "__main__":
    compare_launch_directories()
