import os
import pathlib
import subprocess
import sys

from namespace_cluster import run_shell
from outage_job import OutageJob

filler_path = pathlib.Path(sys.argv[2], "job/launch/filler")
os.makedirs(filler_path.parent)
run_shell(f"mount -t tmpfs -o size=8M tmpfs {filler_path.parent}")
job = OutageJob(["--checkpoint-interval", "500ms"], file_name="log")
job.start_job()


def fill_disk():
    """Returns whether the job waits. Publishing frees blocks, so the filler has to keep growing."""
    subprocess.run(f"cat /dev/zero >> {filler_path}", shell=True, stderr=subprocess.DEVNULL, check=False)
    return job.read_events("outage_detected")


job.require_condition("waits_for_space", fill_disk)
reason = job.wait_for_outage("file_system_errors")["reason"]
job.check_value(f"names_the_full_disk({reason})", "No space left" in reason, True)
filler_path.unlink()
job.wait_for_new_epoch()
# The job may have tried one spare.
job.finish_job(faulty_hosts=job.list_faulty_hosts()[:1])
