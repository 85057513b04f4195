"""Two jobs with local launch directories share one --events file, so that gets their only WRITE requests."""

import json
import subprocess
import sys

import nfs_site

WRITE_PROCEDURE = 7


def start_job(host, variant):
    options = f"--ranks 1 --failure-timeout 15s --events {nfs_site.MOUNT_DIRECTORY}/logs/events.jsonl"
    command = ["/run/binaries/respare", "run", *options.split(), "--", "/run/binaries/model", variant]
    return subprocess.Popen([*host.get_user_prefix("/tmp"), *command], stdin=subprocess.DEVNULL)


late_host, other_host = nfs_site.create_hosts(2)
nfs_site.create_packet_filter()
event_path = nfs_site.create_launch_directory("logs") / "events.jsonl"
if not nfs_site.IS_CONTROL:
    nfs_site.drop_packets_after_request(WRITE_PROCEDURE, "input", late_host)
    late_job = start_job(late_host, "with-a-longer-first-line")
    assert nfs_site.wait_until(nfs_site.has_dropped_packets, 90), "the host has sent no WRITE request"
assert start_job(other_host, "other").wait(180) == 0
expected_lines = [line.strip() for line in event_path.read_text().splitlines()]
if not nfs_site.IS_CONTROL:
    nfs_site.stop_dropping_packets()
    assert nfs_site.wait_until(lambda: "longer-first-line" in event_path.read_text(), 120), "no late write"
    late_job.wait(180)
actual_lines = [line.strip() for line in event_path.read_text().splitlines()]
missing_lines = [line for line in expected_lines if line not in actual_lines]
if missing_lines:
    print(f"WRONG event log: {missing_lines=}")
    sys.exit(1)
assert "job_finished" in [json.loads(line)["event"] for line in actual_lines]
