"""Suspends every process of a job with SIGSTOP, as `scontrol suspend` does, and resumes them."""
import os
import pathlib
import signal
import sys
import time

from harness import Job

build_directory, work_directory = sys.argv[1:]


def stop_process_tree(pid):
    """Returns the pids that it has stopped."""
    try:
        os.kill(pid, signal.SIGSTOP)
        children = [int(child) for path in pathlib.Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()]
    except (ProcessLookupError, FileNotFoundError):
        return []
    return [pid, *(descendant for child in children for descendant in stop_process_tree(child))]


def check_variant(variant, options, is_ready, suspension_seconds, expected_status, expected_text):
    launch_directory = pathlib.Path(work_directory) / variant
    launch_directory.mkdir()
    job = Job(build_directory, launch_directory, ["--ranks", 2, *options], [f"{work_directory}/model", variant], 60,
                     is_in_place=True)
    assert job.wait_until(lambda: is_ready(job)), f"the job of variant={variant} ended before the suspension"
    time.sleep(0.5)
    if os.environ.get("CONTROL") != "1":
        pids = stop_process_tree(job.process.pid)
        time.sleep(suspension_seconds)
        for pid in reversed(pids):
            os.kill(pid, signal.SIGCONT)
    status, has_result = job.wait_for_exit(), expected_text in job.stdout_path.read_text()
    print(f"{variant}: expected status={expected_status} has_result=True; got status={status} has_result={has_result} "
          f"fenced_count={len(job.read_events('node_fenced'))}\n{job.get_stderr_tail(2)}")
    return (status, has_result) == (expected_status, True)


results = [
    check_variant("child", ["--checkpoint-interval", "500ms"], lambda job: job.read_events("epoch_aborted"), 12, 0, "final value"),
    check_variant("finalized", [], lambda job: "rank 1 exits" in job.stderr_path.read_text(), 32, 7, "postprocessing is complete")]
sys.exit(0 if all(results) else 1)
