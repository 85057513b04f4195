import signal

from compile_and_compare import *

model, event_path, secret_path = compile_source(), work_directory / "events", work_directory / "secret"
addresses = [f"127.0.0.1:{29460 + index}" for index in range(3)]
secret_path.touch(0o600)
secret_path.write_text(os.urandom(24).hex())
event_path.touch()
agents = [subprocess.Popen(
    [respare, "agent", "--seeds", ",".join(addresses), "--listen", address, "--secret-file", secret_path, "--events", event_path,
     *["--ranks", "2", "--parity", "1", "--failure-timeout", "5s", "--checkpoint-interval", "100ms", "--"], model],
    cwd=create_directory("launch"), stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL if is_control else subprocess.PIPE,
    stderr=subprocess.DEVNULL) for address in addresses]
for agent in agents:
    atexit.register(terminate_process, agent)


def wait_for_epoch_count(count, timeout):
    deadline = time.monotonic() + timeout
    while event_path.read_text().count('"epoch_saved"') < count and time.monotonic() < deadline:
        time.sleep(0.02)
    return time.monotonic() < deadline


require_precondition(wait_for_epoch_count(1, 60), "no epoch was saved")
compare_values("further epochs are saved", True, wait_for_epoch_count(5, 5))
for agent in agents:
    agent.send_signal(signal.SIGINT)
for agent in agents:
    agent.communicate(timeout=60)
exit_with_result()
