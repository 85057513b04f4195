"""Sends SIGTERM to the process group of one worker out of four, as a host shutdown does."""
import os
import signal
import subprocess
import sys

from harness import Job

build_directory, work_directory, *command = sys.argv[1:]
expected = subprocess.run(
    ["mpiexec.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", "4",
     *command],
    env={**os.environ, "STEP_MICROSECONDS": "0", "OMPI_MCA_mpi_yield_when_idle": "1"},
    stdin=subprocess.DEVNULL, capture_output=True, text=True, check=True, timeout=60).stdout
for attempt in range(3 if os.environ.get("CONTROL") == "1" else 8):
    options = ["--ranks", 4, "--checkpoint-interval", "1s"]
    job = Job(build_directory, f"{work_directory}/{attempt}", options, command, gate_steps=[200])
    if not job.wait_for_saved_step(20):
        print(f"INVALID CASE: step 20 was not saved: {job.get_stderr_tail()}")
        sys.exit(2)
    node = job.get_live_nodes("worker")[2]
    pid = next(event["pid"] for event in job.read_events("node_started") if event["node"] == node)
    os.killpg(pid, signal.SIGTERM)
    status, actual = job.wait_for_exit(), job.stdout_path.read_text()
    recovery_count = len(job.read_events("recovery_started"))
    print(f"{status=} {actual=} {recovery_count=}, expected status=0 and {expected!r}")
    if (status, actual) != (0, expected):
        sys.exit("WRONG: the shutdown of one host ended the whole job")
