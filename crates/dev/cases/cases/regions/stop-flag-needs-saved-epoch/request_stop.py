"""Runs `respare stop` after step 100, and expects the program's restart file within STOP_TIMEOUT seconds."""
import os
import subprocess
import sys
import time

from harness import Job

STOP_TIMEOUT = 20
build_directory, launch_directory, model = sys.argv[1:]
variant = "no-obstacle" if os.environ.get("CONTROL") else "obstacle"
job = Job(build_directory, launch_directory, ["--ranks", 2, "--checkpoint-interval", "250ms"], [model, variant], 30,
                         is_in_place=True)
if not job.wait_until(lambda: "step 100 reached" in job.stderr_path.read_text()):
    job.wait_for_exit()
    raise RuntimeError(f"INVALID CASE: step 100 was not reached\n{job.get_stderr_tail()}")
stop_status = subprocess.run([f"{build_directory}/respare", "stop"], cwd=launch_directory, timeout=10, check=False).returncode
job.deadline = time.monotonic() + STOP_TIMEOUT
status = job.wait_for_exit()
has_restart = (job.launch_directory / "restart.txt").exists()
print(f"stop_status={stop_status} job_status={status} has_restart={has_restart} "
      f"aborted_epoch_count={len(job.read_events('epoch_aborted'))}; expected job_status=0 has_restart=True")
sys.exit(status != 0 or not has_restart)
