"""Runs in a private network namespace. Arguments: the respare executable, and the work directory."""
import json
import os
import pathlib
import signal
import subprocess
import sys
import time

STATION_COUNT, HOST_COUNT, PORT = 3000, 4, 31000
EXPECTED_CONTENT = bytes(20000) + b"record\n"
# The first process of a host's PID and mount namespaces.
HOST_SCRIPT = 'mount -t tmpfs tmpfs /dev/shm; mkdir /dev/shm/tmp; TMPDIR=/dev/shm/tmp "$@"; exit'
respare, work_directory = sys.argv[1], pathlib.Path(sys.argv[2])
launch_directory, control_directory = work_directory / "launch", work_directory / "control"
event_path, secret_path, stderr_path = (work_directory / name for name in ("events", "secret", "stderr"))
holders, agents = [], []


def run_script(script):
    subprocess.run(["sh", "-ec", script], check=True)


def wait_until(predicate, timeout=60):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            print(f"INVALID CASE: timeout of {timeout} s\n{stderr_path.read_text()[-1500:]}")
            sys.exit(2)
        time.sleep(0.02)


def read_events(name):
    lines = event_path.read_text().split("\n")[:-1] if event_path.exists() else []
    return [event for event in map(json.loads, lines) if event["event"] == name]


def start_agents():
    run_script("ip link set lo up; ip link add site up type bridge")
    seeds = ",".join(f"10.0.0.{index + 1}:{PORT}" for index in range(3))
    for index in range(HOST_COUNT):
        holders.append(subprocess.Popen(["unshare", "-n", "sleep", "200"], start_new_session=True))
        pid = holders[-1].pid
        wait_until(lambda: pathlib.Path(f"/proc/{pid}/comm").read_text() == "sleep\n")
        run_script(f"""ip link add host{index} up master site type veth peer name eth0 netns {pid}
            nsenter -n -t {pid} sh -ec 'ip link set lo up; ip link set eth0 up; ip address add 10.0.0.{index + 1}/24 dev eth0'""")
        agents.append(subprocess.Popen(
            f"nsenter -n -t {pid} unshare --pid --mount-proc --kill-child sh -ec".split() + [HOST_SCRIPT, "sh"] +
            f"""{respare} agent --seeds {seeds} --listen 10.0.0.{index + 1}:{PORT} --bind none
                --secret-file {secret_path} --events {event_path} --ranks 2 --parity 1 --spares 1 --checkpoint-interval 5s
                --unprotected-directory {control_directory} -- {work_directory}/model {control_directory}/continue""".split(),
            cwd=launch_directory, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=stderr_path.open("ab"),
            start_new_session=True))


def check_job():
    start_agents()
    wait_until(lambda: (launch_directory / f"station.{STATION_COUNT - 1}").exists())
    node = next(event["node"] for event in read_events("rank_started") if event["rank"] == 1)
    address = next(event["address"] for event in read_events("node_started") if event["node"] == node)
    index = int(address.split(":")[0].split(".")[-1]) - 1
    (control_directory / "continue").touch()
    time.sleep(0.3)
    if os.environ.get("CONTROL") == "1":
        os.killpg(agents[index].pid, signal.SIGKILL)
    run_script(f"ip link set host{index} nomaster")
    survivors = agents[:index] + agents[index + 1:]
    wait_until(lambda: all(agent.poll() is not None for agent in survivors), 90)
    statuses = [agent.returncode for agent in survivors]
    contents = {path.name: path.read_bytes() for path in launch_directory.glob("station.*")}
    wrong_tails = {name: content[20000:] for name, content in contents.items() if content != EXPECTED_CONTENT}
    print(f"expected: statuses [0, 0, 0], {STATION_COUNT} files with one record each")
    print(f"got: statuses {statuses}, file_count={len(contents)}, recovery_count={len(read_events('recovery_completed'))}, "
          f"wrong_file_count={len(wrong_tails)} {list(wrong_tails.items())[:3]}")
    if any(statuses):
        print(stderr_path.read_text()[-1000:])
    return any(statuses) or bool(wrong_tails) or len(contents) != STATION_COUNT


launch_directory.mkdir(exist_ok=True)
control_directory.mkdir()
secret_path.write_text(os.urandom(16).hex())
secret_path.chmod(0o600)
try:
    sys.exit(check_job())
finally:
    for process in agents + holders:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
