"""An agent is killed while it holds the lock of a shared --events file. The agents of the next job all wait for that lock."""

import json
import sys

import nfs_site

OPTIONS = "--ranks 2 --parity 1 --spares 1 --failure-timeout 30s -- ./model"
PRELOAD = ["env", "LD_PRELOAD=/run/binaries/delay_requests.so"]


def start_job(job_hosts, variable, port):
    wrappers = {host.address: [*PRELOAD, variable] for host in job_hosts}
    client_path = nfs_site.MOUNT_DIRECTORY / directory.name / "events.jsonl"
    return nfs_site.SiteJob(job_hosts, directory.name, OPTIONS, port, client_path, wrappers)


hosts = nfs_site.create_hosts(4)
directory = nfs_site.create_launch_directory("launch")
nfs_site.run_script(f"install -d -o {nfs_site.USER_ID} /run/barrier")
if not nfs_site.IS_CONTROL:
    assert start_job(hosts[:1], "KILL_AT_WRITE=1", 21000).wait_for_exit(90), "no agent has started"
    assert (directory / ".events.jsonl.respare-lock").is_symlink(), "no lock has remained"
job = start_job(hosts, "BARRIER_DIRECTORY=/run/barrier", 21001)
statuses = job.wait_for_exit(180)
assert set(statuses) == {0}, f"statuses={statuses}: {job.read_stream('stderr')[-1000:]}"
names, invalid_lines = [], []
for line in (directory / "events.jsonl").read_text(errors="replace").splitlines():
    try:
        names.append(json.loads(line)["event"])
    except (ValueError, TypeError):
        invalid_lines.append(line)
host_count = names.count("host_identified")
if invalid_lines or host_count < len(hosts):
    print(f"WRONG event log: {host_count} of {len(hosts)} host_identified events, {invalid_lines=}")
    sys.exit(1)
