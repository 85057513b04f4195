import json
import os
import signal
import subprocess
import time

import compile_and_compare as case

ADDRESSES = [f"127.0.0.1:{29140 + index}" for index in range(4)]
TIMEOUT_SECONDS = 60


def wait_for_event(name, **fields):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        for event in map(json.loads, event_path.read_text().split("\n")[:-1]):
            if event["event"] == name and fields.items() <= event.items():
                return event
        case.require_precondition(time.monotonic() < deadline, f"no event {name} with {fields}")
        time.sleep(0.02)


model = case.compile_source()
secret_path, event_path, release_path = (case.work_directory / name for name in ("secret", "events.jsonl", "release"))
event_path.touch()
secret_path.touch(0o600)
secret_path.write_text(os.urandom(24).hex())
agents = []
for index, address in enumerate(ADDRESSES):
    agents.append(subprocess.Popen(
        [case.respare, "agent", "--seeds", ",".join(ADDRESSES[:3]), "--listen", address, "--secret-file", secret_path,
         "--events", event_path, "--ranks", "2", "--parity", "1", "--spares", "1", "--", model, release_path],
        cwd=case.create_directory(f"host-{index}"), stdin=subprocess.DEVNULL, process_group=0))
    case.atexit.register(agents[-1].kill)
wait_for_event("epoch_saved")
node = wait_for_event("node_started", pid=agents[0].pid)["node"]
os.killpg(agents[0].pid, signal.SIGSTOP)
wait_for_event("node_fenced", node=node)
if case.is_control:
    os.killpg(agents[0].pid, signal.SIGCONT)
    wait_for_event("role_assigned", node=node, role="spare")
release_path.touch()
statuses = [agent.wait(TIMEOUT_SECONDS) for agent in agents[1:]]
case.require_precondition(statuses == [0] * 3, f"the other agents have {statuses=}")
os.killpg(agents[0].pid, signal.SIGCONT)
case.compare_values("exit status of the paused agent", 0, agents[0].wait(TIMEOUT_SECONDS))
case.compare_values("staging directories", [], list(case.work_directory.glob("host-*/**/staging-*")))
case.exit_with_result()
