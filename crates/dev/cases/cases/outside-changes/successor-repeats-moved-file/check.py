"""Kills worker 0 once `ready` is published, and moves `data`. Expects status 0, and that `data` stays absent."""

import os
import pathlib
import shutil
import sys

from harness import Job
from hold_lease import hold_lease

build_directory, work_directory, variant = sys.argv[1], pathlib.Path(sys.argv[2]), sys.argv[3]
is_control = os.environ.get("CONTROL") == "1"
root = work_directory / variant
launch = root / "launch"
launch.mkdir(parents=True)
(launch / "blocker").write_text("header\n")
options = ["--ranks", 2, "--parity", 1, "--spares", 1, "--checkpoint-interval", "200ms", "--failure-timeout", "5s"]
job = Job(build_directory, launch, options, [work_directory / "model", variant], 90, is_in_place=True)
job.wait_until((launch / "started").exists)
worker = job.get_live_nodes("worker")[0]
with hold_lease(launch / "blocker") as wait_for_publisher:
    (root / "may-write").touch()
    is_interrupted = wait_for_publisher() and (launch / "ready").exists() and not (launch / "tile-999").exists()
    if is_interrupted:
        (shutil.copy if is_control else os.rename)(launch / "data", root / "archived")
    job.kill_node(worker)
(root / "may-exit").touch()
status = job.wait_for_exit()
if not is_interrupted:
    print("INVALID CASE: the kill did not fall in the publication")
    sys.exit(2)
has_data = (launch / "data").exists()
print(f"{variant}: status={status} has_data={has_data}, expected status=0 has_data={is_control}")
if status:
    print(job.get_stderr_tail(1))
sys.exit((status, has_data) != (0, is_control))
