"""Runs in a private network namespace. Arguments: the respare executable, and the work directory."""
import ctypes
import json
import os
import pathlib
import select
import signal
import subprocess
import sys
import time

respare, work_directory = sys.argv[1], pathlib.Path(sys.argv[2])
event_path, secret_path, stderr_path = (work_directory / name for name in ("events", "secret", "stderr"))
launch_directory = work_directory / "launch"
options = "--ranks 4 --parity 1 --spares 0 --checkpoint-interval 1s --unrecoverable-timeout 3s --output-directory output"
agents = []
libc = ctypes.CDLL(None)
IN_OPEN = 0x20


def wait_until(predicate, timeout=30, interval=0.02):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            print(f"INVALID CASE: timeout of {timeout} s\n{stderr_path.read_text()[-1500:]}")
            sys.exit(2)
        time.sleep(interval)


def read_events(name):
    lines = event_path.read_text().split("\n")[:-1] if event_path.exists() else []
    return [event for event in map(json.loads, lines) if event["event"] == name]


def has_open_file(pid, path):
    try:
        return any(os.readlink(entry) == str(path) for entry in pathlib.Path(f"/proc/{pid}/fd").iterdir())
    except FileNotFoundError:
        return False


def pause_in_log_write(pid, path):
    """Stops process group `pid` as it next opens `path`; returns whether most of that epoch's bytes are unwritten."""
    wait_until(lambda: not has_open_file(pid, path))
    initial_size = path.stat().st_size
    # The writes can take less time than one scan of the descriptors.
    watch = libc.inotify_init1(os.O_CLOEXEC)
    libc.inotify_add_watch(watch, bytes(path), IN_OPEN)
    deadline = time.monotonic() + 30
    while not select.select([watch], [], [], 0)[0] and time.monotonic() < deadline:
        pass
    os.killpg(pid, signal.SIGSTOP)
    os.close(watch)
    time.sleep(0.2)
    if has_open_file(pid, path) and 0 <= path.stat().st_size - initial_size < 2 << 20:
        return True
    os.killpg(pid, signal.SIGCONT)
    time.sleep(0.3)
    return False


def check_jobs():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    seeds = ",".join(f"127.0.0.1:{31000 + index}" for index in range(3))
    for index in range(5):
        agents.append(subprocess.Popen(
            f"""{respare} agent --seeds {seeds} --listen 127.0.0.1:{31000 + index} --secret-file {secret_path} --events {event_path}
                {options} -- {work_directory}/model job-1 2000 5000""".split(), cwd=launch_directory, stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL, stderr=stderr_path.open("ab"), start_new_session=True))
    wait_until(lambda: len(read_events("epoch_saved")) >= 2)
    voters = read_events("voters_changed")[-1]["nodes"]
    pids = {event["node"]: event["pid"] for event in read_events("node_started")}
    paused_workers = [event for event in read_events("rank_started") if event["node"] not in voters]
    paused_pids = [pids[event["node"]] for event in paused_workers]
    log_path = launch_directory / f"output/stdout/rank-{paused_workers[0]['rank']}.log"
    time.sleep(0.5)
    if os.environ.get("CONTROL") != "1":
        wait_until(lambda: pause_in_log_write(paused_pids[0], log_path), interval=0)
    for pid in paused_pids:
        os.killpg(pid, signal.SIGSTOP)
    wait_until(lambda: sum(agent.poll() is not None for agent in agents) == 3)
    print(f"job 1: statuses {[agent.poll() for agent in agents]}")
    subprocess.run(f"{respare} run {options} --continue -- {work_directory}/model job-2 50 10".split(), cwd=launch_directory,
                   stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=stderr_path.open("ab"), timeout=40, check=True)
    expected_count = log_path.read_bytes().count(b"job-2")
    for pid in paused_pids:
        os.killpg(pid, signal.SIGCONT)
    wait_until(lambda: all(agent.poll() is not None for agent in agents))
    line_count = log_path.read_bytes().count(b"job-2")
    print(f"expected: {log_path.name} keeps the {expected_count} lines of job 2, which has exited with status 0")
    print(f"got: {line_count} lines of job 2 after the fenced nodes of job 1 have returned")
    return line_count != expected_count


launch_directory.mkdir()
secret_path.write_text(os.urandom(16).hex())
secret_path.chmod(0o600)
try:
    sys.exit(check_jobs())
finally:
    for agent in agents:
        if agent.poll() is None:
            os.killpg(agent.pid, signal.SIGKILL)
            agent.wait()
