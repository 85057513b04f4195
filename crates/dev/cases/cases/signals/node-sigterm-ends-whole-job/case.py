"""Sends SIGTERM to the process group of one worker out of four, as a host shutdown does."""
import os
import signal
import subprocess
import sys

from harness import Job

build_directory, work_directory, model = sys.argv[1:]
expected = subprocess.run(
    ["mpiexec.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", "4", model, "stop"],
    env={**os.environ, "STEP_MICROSECONDS": "0", "OMPI_MCA_mpi_yield_when_idle": "1"},
    stdin=subprocess.DEVNULL, capture_output=True, text=True, check=True, timeout=30).stdout
failure_count = 0
for variant in ("stop", "exit"):
    job = Job(build_directory, f"{work_directory}/{variant}", ["--ranks", 4, "--checkpoint-interval", "1s"], [model, variant],
              gate_steps=[200])
    assert job.wait_for_saved_step(20), job.get_stderr_tail()
    node = job.get_live_nodes("worker")[2]
    pid = next(event["pid"] for event in job.read_events("node_started") if event["node"] == node)
    os.killpg(pid, signal.SIGKILL if os.environ.get("CONTROL") == "1" else signal.SIGTERM)
    status, actual = job.wait_for_exit(), job.stdout_path.read_text()
    print(f"variant={variant}: expected status=0 stdout={expected!r} after a rollback; got status={status} stdout={actual!r} "
          f"recovery_count={len(job.read_events('recovery_started'))} "
          f"signal_forwarded_count={len(job.read_events('signal_forwarded'))}")
    failure_count += (status, actual) != (0, expected)
sys.exit(1 if failure_count else 0)
