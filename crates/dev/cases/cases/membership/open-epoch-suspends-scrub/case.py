"""The scrub must verify the saved shards every --scrub-interval while a newer epoch is open but not saved."""
from compile_and_compare import *

# 30 scrub intervals.
DETECTION_TIMEOUT_SECONDS = 15
CORRUPTION_OFFSET = 1 << 20


def flip_parity_bit(agent_pid):
    """Flips one bit in each shard buffer of the agent, and returns the buffer count."""
    paths = {}
    for path in pathlib.Path(f"/proc/{agent_pid}/fd").iterdir():
        try:
            if "respare-buffer" in os.readlink(path) and path.stat().st_size > CORRUPTION_OFFSET:
                paths[path.stat().st_ino] = path
        except FileNotFoundError:
            continue
    for path in paths.values():
        with path.open("r+b") as file:
            value = os.pread(file.fileno(), 1, CORRUPTION_OFFSET)[0]
            os.pwrite(file.fileno(), bytes([value ^ 1]), CORRUPTION_OFFSET)
    return len(paths)


model = compile_source(uses_api=True)
flag_directory = create_directory("flags")
job = start_job("scrub", [model, flag_directory / "end-step"],
                ["--snapshot", "regions", "--scrub-interval", "500ms", "--unprotected-directory", flag_directory],
                interval="1h" if is_control else "100ms", timeout=90)
require_precondition(job.wait_for_saved_step(0), job.get_stderr_tail())
if not is_control:
    require_precondition(job.wait_until(lambda: len(job.read_events("epoch_started")) > 1), job.get_stderr_tail())
agent_pids = {event["node"]: event["pid"] for event in job.read_events("node_started")}
require_precondition(flip_parity_bit(agent_pids[job.get_live_nodes("parity")[0]]), "the parity node has no buffer")
deadline = time.monotonic() + DETECTION_TIMEOUT_SECONDS
job.wait_until(lambda: job.read_events("redundancy_restored") or time.monotonic() > deadline)
compare_values("shard_lost count after 30 scrub intervals", 1, len(job.read_events("shard_lost")))
job.kill_node(job.get_live_nodes("worker")[0])
(flag_directory / "end-step").touch()
compare_values("status after one later crash", 0, get_job_result(job)[0])
exit_with_result()
