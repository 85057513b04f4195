"""A loss of the quorum that ends within --unrecoverable-timeout must not change the results."""
import signal

from compile_and_compare import *

# The wrapper outlives its program, as one with post-processing does.
WRAPPER = 'set -m; "$0" "$1"; echo "status=$?"; sleep 3'


def is_process_stopped(pid):
    try:
        return pathlib.Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] == "T"
    except (FileNotFoundError, ProcessLookupError):
        return False


def interrupt_quorum(job):
    """Pauses two of the three voters until rank 0 is stopped, or for 12 failure timeouts."""
    agent_pids = {event["node"]: event["pid"] for event in job.read_events("node_started")}
    nodes = job.get_live_nodes("parity") + job.get_live_nodes("worker")[1:]
    rank_pid = next(event["pid"] for event in job.read_events("rank_started") if event["rank"] == 0)
    deadline = time.monotonic() + 12
    for node in nodes:
        os.killpg(agent_pids[node], signal.SIGSTOP)
    job.wait_until(lambda: is_process_stopped(rank_pid) or time.monotonic() > deadline)
    for node in nodes:
        os.killpg(agent_pids[node], signal.SIGCONT)
    job.wait_until(lambda: not is_process_stopped(rank_pid))


model = compile_source()
for variant in select_variants("write job-control"):
    release_path = work_directory / f"release-{variant}"
    prefix = ["bash", "-c", WRAPPER] if variant == "job-control" else []
    expected = run_mpiexec(variant, [*prefix, model, model])
    job = start_job(variant, [*prefix, model, release_path], interval="1h", failure_timeout="1s")
    require_precondition(job.wait_until(lambda: "writing" in job.stderr_path.read_text()), job.get_stderr_tail())
    require_precondition(job.wait_for_saved_step(0), job.get_stderr_tail())
    if not is_control:
        interrupt_quorum(job)
    release_path.touch()
    status, stdout = get_job_result(job)
    prefix = "status=" if variant == "job-control" else "byte_count="
    expected_lines, actual_lines = ([line for line in text.split() if line.startswith(prefix)]
                                    for text in (expected, stdout))
    compare_values(variant, (0, expected_lines), (status, actual_lines))
exit_with_result()
