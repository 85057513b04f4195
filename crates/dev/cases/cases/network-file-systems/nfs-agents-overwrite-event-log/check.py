"""Agents on four NFS clients share one --events file, as in docs/slurm.md. No node fails."""

import json
import os
import sys

import nfs_site

hosts = nfs_site.create_hosts(4)
directory = nfs_site.create_launch_directory(f"launch-{os.getpid()}")
client_path = nfs_site.MOUNT_DIRECTORY / directory.name / "events.jsonl"
job = nfs_site.SiteJob(
    hosts,
    directory.name,
    "--ranks 2 --parity 1 --spares 1 --failure-timeout 15s -- ./model",
    event_path=None if nfs_site.IS_CONTROL else client_path,
)
statuses = job.wait_for_exit(180)
assert set(statuses) == {0}, f"statuses={statuses}: {job.read_stream('stderr')[-1000:]}"
event_path = job.event_path if nfs_site.IS_CONTROL else directory / client_path.name
names, invalid_lines = [], []
for line in event_path.read_text(errors="replace").splitlines():
    try:
        names.append(json.loads(line)["event"])
    except (ValueError, TypeError):
        invalid_lines.append(line)
expected = {"node_started": 4, "rank_started": 2, "job_started": 1, "job_finished": 1}
missing_names = [name for name, count in expected.items() if names.count(name) < count]
if invalid_lines or missing_names:
    print(f"WRONG event log: missing_names={missing_names} invalid_lines={invalid_lines[:3]}")
    sys.exit(1)
