"""Each `await` prints one line, which the wrapper of rank 0 copies to its log."""

import pathlib
import sys

import nfs_site

OPERATIONS = f"""await 1
{0 if nfs_site.IS_CONTROL else 1} rename log log.1
await 2
await 2
"""
WRAPPER = """#!/bin/sh
if [ "$OMPI_COMM_WORLD_RANK" = 0 ]; then "$@" | tee log; else exec "$@"; fi
"""

hosts = nfs_site.create_hosts(3)
directory = nfs_site.create_launch_directory("launch")
(directory / "wrapper").write_text(WRAPPER)
(directory / "wrapper").chmod(0o755)
script_path, gate_path = pathlib.Path("/run/operations"), pathlib.Path("/run/gate")
script_path.write_text(OPERATIONS)
gate_path.write_text("")
options = "--ranks 2 --parity 1 --spares 0 --failure-timeout 15s --checkpoint-interval 2s"
job = nfs_site.SiteJob(hosts, directory.name, f"{options} -- ./wrapper ./model {script_path} {gate_path}")
for gate_length, name in [(1, "log"), (2, "log.1")]:
    assert nfs_site.wait_until(lambda name=name: job.has_ended() or (directory / name).exists(), 100), f"no epoch has published {name}"
    gate_path.write_text("x" * gate_length)
statuses = set(job.wait_for_exit(100))
actual = (statuses, {path.name: path.read_text().count("await") for path in directory.glob("log*")})
expected = ({0}, {"log.1": 3})
print(f"expected (statuses, line counts)={expected}, got {actual}")
if statuses != {0}:
    print(job.read_stream("stderr").splitlines()[-1])
sys.exit(actual != expected)
