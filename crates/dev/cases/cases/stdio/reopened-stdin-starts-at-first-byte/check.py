"""Gives the job its records as a file, and as a pipe that ends after the ranks have started."""
import os
import pathlib
import subprocess
import sys

from harness import Job
from verdict import compare_values, exit_with_bug, mismatch_labels, require_precondition

build_directory, work_directory, model = sys.argv[1], pathlib.Path(sys.argv[2]), sys.argv[3]
RECORDS = b"".join(b"%7d\n" % number for number in range(1, 101))
KILL_STEP = 50


def start_job(name, input_path, gate_steps):
    """`Job` has no option for stdin, so a script redirects it."""
    script = work_directory / f"{name}-script" / "respare"
    script.parent.mkdir()
    script.write_text(f'#!/bin/sh\nexec "{build_directory}/respare" "$@" < "{input_path}"\n')
    script.chmod(0o755)
    options = ["--ranks", 2, "--parity", 1, "--spares", 1, "--checkpoint-interval", "200ms",
               "--failure-timeout", "5s"]
    return Job(script.parent, work_directory / name, options, [model], is_in_place=True,
               gate_steps=gate_steps)


def get_result(job):
    status = job.wait_for_exit()
    require_precondition(status == 0, f"{status=}: {job.get_stderr_tail()}")
    return job.stdout_path.read_text()


def run_with_pipe(name, kills_worker):
    fifo_path = work_directory / f"{name}.fifo"
    os.mkfifo(fifo_path)
    job = start_job(name, fifo_path, [KILL_STEP])
    with fifo_path.open("wb") as fifo:
        has_started = job.wait_until(lambda: len(job.read_events("rank_started")) == 2)
        require_precondition(has_started, "the ranks have not started")
        fifo.write(RECORDS)
    if kills_worker:
        require_precondition(job.wait_for_saved_step(KILL_STEP - 1), "no epoch at the gate")
        job.kill_node(job.get_live_nodes("worker")[1])
    return get_result(job)


expected = subprocess.run(["mpiexec.mpich", "-n", "2", model], input=RECORDS, check=True,
                          stdout=subprocess.PIPE, timeout=30).stdout.decode()
require_precondition(expected == "sum=5050\n", f"mpiexec has printed {expected!r}")
(work_directory / "input").write_bytes(RECORDS)
file_job = start_job("file", work_directory / "input", [])
compare_values("file, no kill", expected, get_result(file_job))
compare_values("pipe, no kill", expected, run_with_pipe("pipe", kills_worker=False))
compare_values("pipe, one kill", expected, run_with_pipe("killed", kills_worker=True))
if mismatch_labels:
    exit_with_bug("an open of /dev/stdin has repeated earlier bytes")
