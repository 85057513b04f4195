"""Runs in the guest."""
import pathlib
import sys

import nfs_site

WRITE_PROCEDURE = 7
hosts = nfs_site.create_hosts(4)
nfs_site.create_packet_filter()
directory = nfs_site.create_launch_directory("launch")
start_wrapper = ["sh", "-c", 'until [ -e /run/start ]; do sleep 0.2; done; exec "$@"', "sh"]
options = "--ranks 1 --parity 1 --spares 0 --failure-timeout 15s --checkpoint-interval 1s"
job = nfs_site.SiteJob(hosts, "launch", f"{options} -- ./model", wrappers={hosts[3].address: start_wrapper},
                       event_path=nfs_site.MOUNT_DIRECTORY / "launch/events")
job.event_path = directory / "events"
job.wait_for_event("epoch_saved")
if not nfs_site.IS_CONTROL:
    nfs_site.drop_packets_after_request(WRITE_PROCEDURE, "input", hosts[3])
pathlib.Path("/run/start").touch()
assert nfs_site.wait_until(lambda: nfs_site.IS_CONTROL or nfs_site.has_dropped_packets(), 60, 0.5)
last_epoch = job.read_events("epoch_saved")[-1]["epoch"]
job.wait_for_event("epoch_saved", lambda event: event["epoch"] > last_epoch + 1)
earlier_lines = job.event_path.read_bytes().splitlines()[:-1]
nfs_site.stop_dropping_packets()
assert nfs_site.wait_until(lambda: hosts[3].address.encode() in job.event_path.read_bytes(), 90)
lost_lines = set(earlier_lines) - set(job.event_path.read_bytes().splitlines())
print(f"the late write has overwritten {lost_lines}" if lost_lines else "no line is lost")
sys.exit(bool(lost_lines))
