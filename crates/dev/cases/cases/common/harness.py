"""Starts `respare run`, kills its nodes by pid, and compares the output with an unprotected run."""
import argparse
import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import time


class Job:
    """One `respare run` process in `launch_directory`, observed through its event log."""

    def __init__(self, build_directory, launch_directory, options, command, timeout=40):
        self.launch_directory = pathlib.Path(launch_directory)
        self.launch_directory.mkdir(parents=True, exist_ok=True)
        self.output_directory = self.launch_directory / "respare-output"
        self.event_path = pathlib.Path(f"{launch_directory}.events.jsonl")
        self.stdout_path = pathlib.Path(f"{launch_directory}.stdout")
        self.stderr_path = pathlib.Path(f"{launch_directory}.stderr")
        self.deadline = time.monotonic() + timeout
        self.killed_pids = set()
        self.process = subprocess.Popen(
            [f"{build_directory}/respare", "run", "--events", self.event_path, "--transfer-threads", "1",
             "--output-directory", self.output_directory.name,
             *map(str, options), "--", *map(str, command)],
            cwd=launch_directory, stdin=subprocess.DEVNULL,
            stdout=self.stdout_path.open("wb"), stderr=self.stderr_path.open("wb"))

    def read_events(self, name=None):
        text = self.event_path.read_text() if self.event_path.exists() else ""
        events = [json.loads(line) for line in text.split("\n")[:-1]]
        return [event for event in events if name in (None, event["event"])]

    def wait_until(self, predicate):
        """Returns False if the job exits or its deadline passes before `predicate` holds."""
        while self.process.poll() is None and time.monotonic() < self.deadline:
            if predicate():
                return True
            time.sleep(0.005)
        return False

    def wait_for_saved_step(self, minimum_step):
        return self.wait_until(lambda: any(e["step"] >= minimum_step for e in self.read_events("epoch_saved")))

    def get_live_nodes(self, role):
        roles = {e["node"]: e for e in self.read_events("role_assigned")}
        pids = {e["node"]: e["pid"] for e in self.read_events("node_started")}
        events = [e for e in roles.values() if e["role"] == role and pids.get(e["node"]) not in self.killed_pids]
        return [e["node"] for e in sorted(events, key=lambda e: (e.get("ranks") or [], e["node"]))]

    def kill_node(self, node):
        pid = [e["pid"] for e in self.read_events("node_started") if e["node"] == node][-1]
        self.killed_pids.add(pid)
        try:
            os.killpg(pid, signal.SIGKILL)
        except ProcessLookupError:
            pass

    def wait_for_exit(self):
        """Returns the exit status, or None after the deadline."""
        try:
            return self.process.wait(max(0.1, self.deadline - time.monotonic()))
        except subprocess.TimeoutExpired:
            self.process.terminate()
            self.process.wait()
            return None

    def get_stderr_tail(self, line_count=4):
        return "\n".join(self.stderr_path.read_text(errors="replace").splitlines()[-line_count:])


def read_tree(directory, dump_command):
    """Maps each relative path to its mode and content; `dump_command` decodes .nc, .h5 and .db files."""
    tree = {}
    for path in sorted(directory.rglob("*")):
        name = path.relative_to(directory)
        if name.parts[0] in (".respare", "stdout"):
            continue
        if path.is_symlink():
            tree[str(name)] = ("link", os.readlink(path).encode())
        elif path.is_dir():
            tree[str(name)] = ("directory", b"")
        elif dump_command and path.suffix in (".nc", ".h5", ".db"):
            result = subprocess.run([*dump_command.split(), path], capture_output=True, check=False)
            tree[str(name)] = (oct(path.stat().st_mode), result.stdout + b"status %d" % result.returncode)
        else:
            tree[str(name)] = (oct(path.stat().st_mode), path.read_bytes())
    return tree


def describe_difference(name, expected, actual):
    if expected is None or actual is None:
        return f"{name}: {'unexpected' if expected is None else 'missing'}"
    if expected[0] != actual[0]:
        return f"{name}: mode {actual[0]}, expected {expected[0]}"
    offset = len(os.path.commonprefix([expected[1], actual[1]]))
    return (f"{name}: {len(actual[1])} bytes, expected {len(expected[1])}; offset {offset} has "
            f"{actual[1][offset:offset + 30]!r}, expected {expected[1][offset:offset + 30]!r}")


def compare_runs():
    parser = argparse.ArgumentParser()
    parser.add_argument("build_directory")
    parser.add_argument("work_directory", type=pathlib.Path)
    parser.add_argument("--ranks", default="2")
    parser.add_argument("--kill-steps", default=os.environ.get("KILL_STEPS", "60,140"))
    parser.add_argument("--launcher", default="mpiexec.openmpi --allow-run-as-root --oversubscribe --bind-to none")
    parser.add_argument("--job-option", action="append", default=[], help="another option of `respare run`")
    parser.add_argument("--reference-by-respare", action="store_true", help="the reference is a run without checkpoints")
    parser.add_argument("--dump-command")
    parser.add_argument("--input-directory")
    parser.add_argument("--accept-refusal", action="store_true", help="pass if the job fails before any kill")
    parser.add_argument("--command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    work_directory = arguments.work_directory
    for name in ("plain", "protected"):
        if arguments.input_directory:
            shutil.copytree(arguments.input_directory, work_directory / name)
        (work_directory / name).mkdir(parents=True, exist_ok=True)
    inputs = read_tree(work_directory / "plain", arguments.dump_command)
    launcher = [*arguments.launcher.split(), "-n", arguments.ranks]
    if arguments.reference_by_respare:
        launcher = [f"{arguments.build_directory}/respare", "run", "--ranks", arguments.ranks, *arguments.job_option,
                    "--checkpoint-interval", "never", "--output-directory", ".", "--"]
    plain = subprocess.run([*launcher, *arguments.command],
                           cwd=work_directory / "plain", capture_output=True, timeout=20,
                           stdin=subprocess.DEVNULL, env={**os.environ, "STEP_MICROSECONDS": "0"}, check=False)
    if plain.returncode:
        sys.exit(f"INVALID CASE: the plain run exited with {plain.returncode}: {plain.stderr[-600:]}")
    job = Job(arguments.build_directory, work_directory / "protected",
              ["--ranks", arguments.ranks, "--parity", 1, "--spares", 3, "--checkpoint-interval", "250ms",
               "--failure-timeout", "5s", *arguments.job_option], arguments.command, timeout=30)
    kill_steps = [int(step) for step in arguments.kill_steps.split(",") if step]
    for step in kill_steps:
        if job.wait_for_saved_step(step):
            time.sleep(float(os.environ.get("KILL_DELAY_SECONDS", "0.1")))
            job.kill_node(job.get_live_nodes("worker")[0])
    status = job.wait_for_exit()
    restored_steps = [event["step"] for event in job.read_events("recovery_started")]
    summary = f"status={status} kill_count={len(job.killed_pids)} restored_steps={restored_steps}"
    if status is None:
        sys.exit(f"HANG {summary}\n{job.get_stderr_tail()}")
    if status:
        print(f"{'LATE ERROR' if job.killed_pids else 'ERROR BEFORE ANY KILL'} {summary}\n{job.get_stderr_tail()}")
        sys.exit(0 if arguments.accept_refusal and not job.killed_pids else 1)
    expected = {name: value for name, value in read_tree(work_directory / "plain", arguments.dump_command).items()
                if inputs.get(name) != value}
    actual = {name: value for name, value in read_tree(job.output_directory, arguments.dump_command).items()
              if inputs.get(name) != value}
    expected["<stdout>"], actual["<stdout>"] = ("", plain.stdout), ("", job.stdout_path.read_bytes())
    differences = [describe_difference(name, expected.get(name), actual.get(name))
                   for name in sorted({*expected, *actual}) if expected.get(name) != actual.get(name)]
    warnings = [line for line in job.stderr_path.read_text(errors="replace").splitlines() if "] respare: " in line]
    if differences:
        sys.exit("\n".join([f"SILENTLY WRONG {summary} difference_count={len(differences)}", *differences[:5], *warnings[:2]]))
    if len(restored_steps) < len(kill_steps):
        sys.exit(f"INVALID CASE: fewer than {len(kill_steps)} recoveries: {summary}")
    print(f"RIGHT {summary} file_count={len(expected) - 1}", *warnings[:1])


if __name__ == "__main__":
    compare_runs()
