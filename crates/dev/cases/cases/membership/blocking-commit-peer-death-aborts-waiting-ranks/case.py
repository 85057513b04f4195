"""Drains one of 6 workers, or kills it directly after a commit. --parity is 2, and two spares are idle."""
import os
import subprocess
import sys
import time

from harness import Job

build_directory, work_directory, action = sys.argv[1:]
mode = "background" if os.environ.get("CONTROL") else "blocking"
job = Job(build_directory, f"{work_directory}/{action}",
          ["--ranks", 6, "--checkpoint-mode", mode, "--checkpoint-interval", "3s", "--failure-timeout", "5s"],
          [f"{work_directory}/model"], timeout=50, gate_steps=[150])
if not job.wait_until(lambda: len(job.read_events("epoch_saved")) >= (1 if action == "drain" else 2)):
    raise RuntimeError(f"INVALID CASE: status={job.wait_for_exit()}\n{job.get_stderr_tail()}")
worker = job.get_live_nodes("worker")[1]
if action == "drain":
    time.sleep(2.5)
    subprocess.run([f"{build_directory}/respare", "drain", "--output-directory", job.output_directory, str(worker)],
                   cwd=job.launch_directory, capture_output=True, timeout=30, check=False)
else:
    job.kill_node(worker)
status = job.wait_for_exit()
lost_nodes = [event["node"] for event in job.read_events("shard_lost")]
print(f"{action} of node {worker} in {mode} mode: expected status=0 and no lost shard; "
      f"got status={status} shard_lost={lost_nodes}\n    {job.get_stderr_tail(1)}")
sys.exit(0 if status == 0 and not lost_nodes and job.read_events("recovery_completed") else 1)
