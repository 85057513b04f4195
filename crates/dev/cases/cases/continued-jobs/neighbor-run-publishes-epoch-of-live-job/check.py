import pathlib
import subprocess
import sys
import time

from nfs_site import (
    IS_CONTROL,
    MOUNT_DIRECTORY,
    SiteJob,
    create_hosts,
    create_launch_directory,
    wait_until,
)

OPTIONS = "--ranks 1 --parity 1 --spares 1"
OUTAGE_SECONDS = 30
other_host, *job_hosts = create_hosts(4)
directory = create_launch_directory("launch")
# The rate limit prolongs each encoding to a few seconds, as a large state does.
first_job = SiteJob(
    job_hosts,
    directory.name,
    f"{OPTIONS} --checkpoint-interval 2s --max-encoding-rate 500KB/s -- ./model first /run/release",
)
first_job.wait_for_event("epoch_started", lambda event: event["epoch"] == 2, 120)
assert wait_until(lambda: list(directory.glob(".respare/*/.respare/*/plans/prepared*2*")), 10)
time.sleep(0.5)
for host in job_hosts:
    host.disconnect_port()
outage_end = time.monotonic() + OUTAGE_SECONDS
assert len(first_job.read_events("epoch_saved")) == 1, "epoch 2 was saved before the outage"
published_path = directory / "first"


def count_published_lines():
    return len(published_path.read_text().split()) if published_path.exists() else 0


saved_line_count = count_published_lines()
if not IS_CONTROL:
    prefix = other_host.get_user_prefix(MOUNT_DIRECTORY / directory.name)
    command = f"/run/binaries/respare run {OPTIONS} --failure-timeout 15s -- ./model second /run"
    subprocess.run([*prefix, *command.split()], stdin=subprocess.DEVNULL, check=True)
time.sleep(max(0, outage_end - time.monotonic()))
print(f"published lines: {saved_line_count} before the outage, {count_published_lines()} after it")
for host in job_hosts:
    host.connect_port()
wait_until(lambda: first_job.read_events("recovery_completed") or first_job.has_ended(), 90)
pathlib.Path("/run/release").touch()
statuses = first_job.wait_for_exit(120)
last_line = first_job.read_stream("stderr").splitlines()[-1:]
print(f"expected the statuses [0, 0, 0], got {statuses}: {last_line}")
if statuses != [0, 0, 0]:
    assert "taken this job for killed" in first_job.read_stream("stderr")
    sys.exit("ANOTHER JOB HAS PUBLISHED AN UNSAVED EPOCH")
