import json
import signal

from compile_and_compare import *

model = compile_source()
launch_directory, first_port = create_directory("launch"), int(os.environ.get("FIRST_PORT", "29100"))
secret_path = work_directory / "secret"
secret_path.touch(0o600)
secret_path.write_text(os.urandom(24).hex())
agents = []
for index in range(5):
    agents.append(subprocess.Popen(
        [respare, "agent", "--seeds", f"127.0.0.1:{first_port}", "--listen", f"127.0.0.1:{first_port + index}",
         "--secret-file", secret_path, "--events", work_directory / f"events-{index}.jsonl",
         *["--ranks", "2", "--parity", "1", "--checkpoint-interval", "250ms", "--failure-timeout", "1s", "--"], model],
        cwd=launch_directory, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL,
        stderr=(work_directory / f"stderr-{index}").open("w"), start_new_session=True))
    atexit.register(terminate_process, agents[-1])


def read_events(name):
    lines = [line for path in work_directory.glob("events-*") for line in path.read_text().split("\n")[:-1]]
    return [event for event in map(json.loads, lines) if event["event"] == name]


def wait_for_event(name, predicate=lambda event: True):
    deadline = time.monotonic() + 30
    while not any(map(predicate, read_events(name))):
        require_precondition(time.monotonic() < deadline, f"no event {name} within 30 s")
        time.sleep(0.02)


wait_for_event("epoch_saved", lambda event: event["step"] >= 20)
node = next(event["node"] for event in read_events("role_assigned") if event.get("ranks") and 1 in event["ranks"])
paused_pid = next(event["pid"] for event in read_events("node_started") if event["node"] == node)
if not is_control:
    os.killpg(paused_pid, signal.SIGSTOP)
try:
    for agent in agents:
        agent.terminate()
    if not is_control:
        wait_for_event("recovery_completed")
finally:
    os.killpg(paused_pid, signal.SIGCONT)
statuses = [agent.wait(40) for agent in agents]
require_precondition({event["status"] for event in read_events("job_finished")} == {"succeeded"}, read_events("job_finished"))
compare_values("exit statuses of the agents of a job that succeeded", [0] * 5, statuses)
exit_with_result()
