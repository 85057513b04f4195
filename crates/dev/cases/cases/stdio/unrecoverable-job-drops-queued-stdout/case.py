import atexit
import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

respare, model = sys.argv[1:]
first_port = int(os.environ.get("FIRST_PORT", "27450"))
addresses = [f"127.0.0.1:{first_port + index}" for index in range(3)]
event_path, secret_path = Path("events").resolve(), Path("secret").resolve()
secret_path.touch(0o600)
secret_path.write_text(os.urandom(24).hex())
event_path.touch()
Path("launch").mkdir()
options = ["--seeds", ",".join(addresses), "--secret-file", secret_path, "--events", event_path,
           "--ranks=2", "--parity=1", "--spares=0", "--failure-timeout=2s",
           "--unrecoverable-timeout=2s", "--checkpoint-interval=200ms", "--", model]
agents = {}
for address in addresses:
    agent = subprocess.Popen([respare, "agent", "--listen", address, *options], cwd="launch",
                             stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
    atexit.register(agent.kill)
    agents[agent.pid] = agent


def read_events(name):
    events = map(json.loads, event_path.read_text().split("\n")[:-1])
    return [event for event in events if event["event"] == name]


def wait_until(predicate, timeout):
    deadline = time.monotonic() + timeout
    while not predicate() and time.monotonic() < deadline:
        time.sleep(0.02)
    return predicate()


if not wait_until(lambda: read_events("epoch_saved"), 30):
    sys.exit(2)
node = next(event["node"] for event in read_events("rank_started") if event["rank"] == 0)
pid = next(event["pid"] for event in read_events("node_started") if event["node"] == node)
survivor = agents.pop(pid)
reader = ThreadPoolExecutor().submit(survivor.stdout.read) if os.environ.get("CONTROL") else None
wait_until(lambda: len(read_events("epoch_saved")) >= 8, 4)
for signal_number in (signal.SIGSTOP, signal.SIGKILL):
    for agent in agents.values():
        agent.send_signal(signal_number)
wait_until(lambda: survivor.poll() is not None, 10)
actual = len((reader.result() if reader else survivor.stdout.read()).split())
if survivor.wait() != 3:
    sys.exit(2)
expected = len(Path("launch/steps").read_text().split())
print(f"line count: {expected=} {actual=}")
if actual < expected:
    sys.exit("STDOUT OF SAVED EPOCHS IS LOST")
