import json
import os
import signal
import subprocess
import time

import compile_and_compare as case

ADDRESSES = [f"127.0.0.1:{29160 + index}" for index in range(3)]
SOURCE = "../../common/argument_printer.c"
TIMEOUT_SECONDS = 60


def wait_for_event(name, **fields):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        for event in map(json.loads, event_path.read_text().split("\n")[:-1]):
            if event["event"] == name and fields.items() <= event.items():
                return event
        case.require_precondition(time.monotonic() < deadline, f"no event {name} with {fields}")
        time.sleep(0.02)


model = case.compile_source(SOURCE, uses_api=True)
rebuilt_model = case.compile_source(SOURCE, options=["-O0"], uses_api=True, output_name="rebuilt")
secret_path, event_path, gate_path, stderr_path = (case.work_directory / name for name in ("secret", "events", "gate", "stderr"))
event_path.touch()
gate_path.touch()
secret_path.touch(0o600)
secret_path.write_text(os.urandom(24).hex())
agents = {}
for index, address in enumerate(ADDRESSES):
    agent = subprocess.Popen(
        [case.respare, "agent", "--seeds", ",".join(ADDRESSES), "--listen", address, "--secret-file", secret_path,
         "--events", event_path, "--ranks", "1", "--parity", "1", "--spares", "1", "--snapshot", "regions",
         "--checkpoint-interval", "100ms", "--failure-timeout", "5s", "--",
         "env", f"GATE_FILE_5={gate_path}", "STEP_MICROSECONDS=0", model],
        cwd=case.create_directory(f"host-{index}"), stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL,
        stderr=stderr_path.open("a"), process_group=0)
    case.atexit.register(agent.kill)
    agents[agent.pid] = agent
wait_for_event("epoch_saved", step=5)
if not case.is_control:
    rebuilt_model.replace(model)
worker_id = wait_for_event("node_started", node=wait_for_event("role_assigned", role="worker")["node"])["pid"]
os.killpg(worker_id, signal.SIGKILL)
agents.pop(worker_id).wait()
gate_path.unlink()
statuses = [agent.wait(TIMEOUT_SECONDS) for agent in agents.values()]
expected = ([0, 0], False) if case.is_control else ([2, 2], True)
case.compare_values("refusal", expected, (statuses, f'another build of "{model}"' in stderr_path.read_text()))
case.exit_with_result()
