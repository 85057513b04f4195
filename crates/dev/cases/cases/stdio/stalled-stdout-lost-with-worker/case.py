import json
import signal

from compile_and_compare import *

model = compile_source("../stalled-agent-stdout-stops-epochs/model.c")
event_path, secret_path, stdout_path = work_directory / "events", work_directory / "secret", work_directory / "stdout"
addresses = [f"127.0.0.1:{29470 + index}" for index in range(4)]
secret_path.touch(0o600)
secret_path.write_text(os.urandom(24).hex())
event_path.touch()


def start_agent(address, stdout):
    agent = subprocess.Popen(
        [respare, "agent", "--seeds", ",".join(addresses[:3]), "--listen", address, "--secret-file", secret_path, "--events", event_path,
         *["--ranks", "2", "--parity", "1", "--spares", "0", "--failure-timeout", "5s", "--checkpoint-interval", "100ms", "--"], model],
        cwd=create_directory("launch"), stdin=subprocess.DEVNULL, stdout=stdout, stderr=subprocess.DEVNULL)
    atexit.register(terminate_process, agent)


def read_events(name):
    return [event for event in map(json.loads, event_path.read_text().split("\n")[:-1]) if event["event"] == name]


def wait_until(predicate):
    deadline = time.monotonic() + 30
    while not predicate() and time.monotonic() < deadline:
        time.sleep(0.02)
    return predicate()


for address in addresses[:3]:
    start_agent(address, subprocess.PIPE)
compare_values("further epochs are saved", True, wait_until(lambda: len(read_events("epoch_saved")) >= 5))
start_agent(addresses[3], stdout_path.open("w"))
require_precondition(wait_until(lambda: len(read_events("role_assigned")) >= 4), "the spare has not joined")
node = next(event["node"] for event in read_events("rank_started") if event["rank"] == 0)
os.kill(next(event["pid"] for event in read_events("node_started") if event["node"] == node), signal.SIGKILL)
compare_values("the successor prints the line", True, wait_until(lambda: stdout_path.read_text() == f"{0:200000}\n"))
exit_with_result()
