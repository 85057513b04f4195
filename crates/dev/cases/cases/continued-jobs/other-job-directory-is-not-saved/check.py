"""Runs two jobs that both create the directory "out" in one launch directory."""

import os
import pathlib
import signal
import sys

from harness import Job

build_directory, work_path, model, variant = sys.argv[1:]
work_directory = pathlib.Path(work_path, variant)
launch_directory, signal_directory = work_directory / "launch", work_directory / "signals"
launch_directory.mkdir(parents=True)
signal_directory.mkdir()
jobs = []


def require_event(job, predicate):
    if not job.wait_until(predicate):
        print(f"INVALID CASE: {job.get_stderr_tail()}")
        sys.exit(2)


def start_job(name, interval):
    (work_directory / name).symlink_to(launch_directory)
    options = ["--ranks", 1, "--parity", 1, "--checkpoint-interval", interval]
    options += ["--unprotected-directory", signal_directory]
    job = Job(build_directory, work_directory / name, options, [model, name, signal_directory / name], 40,
                     is_in_place=True)
    jobs.append(job)
    require_event(job, lambda: job.read_events("epoch_saved"))
    (signal_directory / f"{name}.start").touch()
    require_event(job, lambda: "out exists" in job.stderr_path.read_text())
    return job


try:
    first, second = start_job("first", "10m"), start_job("second", "200ms")
    epoch_count = len(second.read_events("epoch_saved"))
    require_event(second, lambda: len(second.read_events("epoch_saved")) >= epoch_count + 2)
    if variant == "kill":
        second.kill_node(second.get_live_nodes("worker")[0])
        require_event(second, lambda: second.read_events("recovery_completed"))
    elif variant == "cancel":
        first.process.send_signal(signal.SIGINT)
        first.wait_for_exit()
    (signal_directory / "second").touch()
    status = second.wait_for_exit()
    if status != 0 or not os.path.exists(launch_directory / "out/second"):
        sys.exit(f"{variant}: WRONG: status={status}, expected 0 and out/second\n{second.get_stderr_tail()}")
    print(f"{variant}: RIGHT")
finally:
    for job in jobs:
        job.process.send_signal(signal.SIGINT)
        job.wait_for_exit()
