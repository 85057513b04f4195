"""Runs file_operations.c under mpiexec and under respare as an unprivileged user, and compares the exit
status, the result of each operation and the final files. argv[1] is the respare build directory."""
import atexit
import difflib
import hashlib
import json
import os
import pathlib
import shutil
import signal
import stat
import subprocess
import sys
import tempfile
import time

IS_CONTROL = os.environ.get("CONTROL") == "1"
USER_ID, SECOND_GROUP_ID, OTHER_USER_ID = 61017, 61018, 61019
CREDENTIALS = {"user": USER_ID, "group": USER_ID, "extra_groups": [SECOND_GROUP_ID]} if os.geteuid() == 0 else {}
TIMEOUT_SECONDS = 30
SHELL_FUNCTIONS = 'wait_until() { for index in {1..2000}; do "$@" 2> /dev/null && return; sleep 0.01; done; return 1; }\n'

work_directory = pathlib.Path(tempfile.mkdtemp(prefix="respare-case.", dir=os.environ.get("WORK_PARENT_DIRECTORY")))
work_directory.chmod(0o777)
if not os.environ.get("KEEP_WORK_DIRECTORY"):
    atexit.register(subprocess.run, ["sh", "-c", 'chmod -R u+rwX "$0"; rm -rf "$0"', work_directory])
respare = os.path.realpath(sys.argv[1]) + "/respare"
if subprocess.run(["test", "-x", respare], check=False, **CREDENTIALS).returncode != 0:
    respare = shutil.copy(respare, work_directory)
program = work_directory / "file_operations"
subprocess.run(["mpicc.openmpi", "-O1", "-o", program, pathlib.Path(__file__).with_name("file_operations.c")], check=True)
failure_count = 0


def run_shell(command, directory):
    subprocess.run(["bash", "-ec", SHELL_FUNCTIONS + command], cwd=directory, check=True, **CREDENTIALS)


def describe_tree(root):
    lines = []
    for parent, directory_names, file_names in os.walk(root):
        directory_names[:] = [name for name in directory_names if not name.startswith(".respare")]
        for path in (pathlib.Path(parent, name) for name in directory_names + file_names):
            status = path.lstat()
            line = f"file {path.relative_to(root)}: {stat.filemode(status.st_mode)} {status.st_uid}:{status.st_gid}"
            if path.is_symlink():
                line += " -> " + os.readlink(path).replace(str(root), "TREE") + ("" if path.exists() else " (dangling)")
            elif path.is_file():
                content = path.read_bytes()
                line += f" {content!r}" if len(content) <= 60 else f" {len(content)} bytes, md5 {hashlib.md5(content).hexdigest()[:8]}"
            lines.append(" ".join([line, *sorted(os.listxattr(path, follow_symlinks=False))]))
    return sorted(lines)


def read_events(path, name):
    return [event for event in map(json.loads, path.read_text().split("\n")[:-1]) if event["event"] == name]


def run_job(root, is_protected, setup, operations, actions, interval, options, wrapper):
    """Returns the lines that describe the job's results, and its stderr."""
    root.mkdir(mode=0o777)
    root.chmod(0o777)
    run_shell(f"mkdir -p tree/run; cd tree/run; {setup}", root)
    launch_directory, event_path = root / "tree/run", root / "events"
    (root / "operations").write_text("".join(line.strip() + "\n" for line in operations.strip().split("\n")))
    (root / "release").touch()
    launcher = ["mpiexec.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", "2"]
    if is_protected:
        launcher = [respare, "run", "--ranks", "2", "--checkpoint-interval", interval, "--events", event_path,
                    "--transfer-threads", "1", "--failure-timeout", "5s", *options, "--"]
    command = [*(["bash", "-c", wrapper, "wrapper"] if wrapper else []), program, root / "operations", root / "release"]
    process = subprocess.Popen(launcher + command, cwd=launch_directory, stdin=subprocess.DEVNULL,
                               stdout=(root / "stdout").open("w"), stderr=(root / "stderr").open("w"),
                               env=dict(os.environ, HOME=str(root), LC_ALL="C"), **CREDENTIALS)
    deadline = time.monotonic() + TIMEOUT_SECONDS

    def wait_until(predicate):
        while process.poll() is None and time.monotonic() < deadline:
            if predicate():
                return True
            time.sleep(0.005)
        return False

    try:
        for index, (stream_name, shell_command, *flags) in enumerate(actions, 1):
            if not wait_until(lambda: f"await {index}\n" in (root / stream_name).read_text()):
                break
            run_shell(shell_command, launch_directory)
            if is_protected and "kill" in flags:
                recovery_count = len(read_events(event_path, "recovery_completed"))
                node = [event["node"] for event in read_events(event_path, "rank_started") if event["rank"] == 1][-1]
                os.killpg([event["pid"] for event in read_events(event_path, "node_started") if event["node"] == node][-1], signal.SIGKILL)
                wait_until(lambda: len(read_events(event_path, "recovery_completed")) > recovery_count)
            os.truncate(root / "release", index)
        wait_until(lambda: False)
    finally:
        status = process.poll()
        if status is None:
            process.send_signal(signal.SIGINT)
            process.wait()
    results = (root / "stdout").read_text().replace(str(root), "ROOT").splitlines()
    results.sort(key=lambda line: (line.split(":")[0].zfill(8), line))
    lines = [f"exit status {'none (timeout)' if status is None else status}", *results, *describe_tree(root / "tree")]
    return lines, (root / "stderr").read_text().replace(str(root), "ROOT")


def compare_launchers(label, setup, operations, actions=(), interval="100ms", options=(), wrapper=None):
    """`setup` is a shell command that creates the initial files. `actions[N - 1]` is (stream_name, shell_command)
    for the operation "await N". The command runs outside the job once that line is on "stdout" (its epoch is
    published) or on "stderr" (at once). With a third element "kill", the node of rank 1 then gets SIGKILL."""
    global failure_count
    arguments = (setup, operations, actions, interval, options, wrapper)
    expected, _ = run_job(work_directory / f"{label}.plain", False, *arguments)
    actual, stderr = run_job(work_directory / f"{label}.protected", True, *arguments)
    print(f"{label}: {'RIGHT' if actual == expected else 'WRONG'} (mpiexec: {expected[0]}; respare: {actual[0]})")
    if actual != expected:
        failure_count += 1
        for line in difflib.ndiff(expected[1:], actual[1:]):
            if line[0] in "-+":
                print("    expected" if line[0] == "-" else "    got     ", line[2:])
        if actual[0] != expected[0]:
            print("    stderr:", stderr.strip().split("\n")[-1])
    sys.stdout.flush()


def exit_with_result():
    sys.exit(1 if failure_count else 0)
