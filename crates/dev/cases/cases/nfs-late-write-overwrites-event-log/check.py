"""Runs in the guest."""
import sys

import nfs_site

WRITE_PROCEDURE = 7
hosts = nfs_site.create_hosts(4)
nfs_site.create_packet_filter()
directory = nfs_site.create_launch_directory("launch")
if not nfs_site.IS_CONTROL:
    nfs_site.drop_packets_after_request(WRITE_PROCEDURE, "input", hosts[3])
job = nfs_site.SiteJob(hosts, "launch", "--ranks 1 --parity 1 --spares 0 --failure-timeout 15s -- ./model",
                       event_path=nfs_site.MOUNT_DIRECTORY / "launch/events")
job.event_path = directory / "events"
assert nfs_site.wait_until(lambda: nfs_site.IS_CONTROL or nfs_site.has_dropped_packets(), 60)
job.wait_for_event("epoch_saved")
earlier_lines = job.event_path.read_bytes().splitlines()[:-1]
nfs_site.stop_dropping_packets()
assert nfs_site.wait_until(lambda: hosts[3].address.encode() in job.event_path.read_bytes(), 90)
lost_lines = set(earlier_lines) - set(job.event_path.read_bytes().splitlines())
print(f"the late write has overwritten {lost_lines}" if lost_lines else "no line is lost")
sys.exit(bool(lost_lines))
