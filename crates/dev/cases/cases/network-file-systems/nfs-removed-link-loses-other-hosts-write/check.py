"""Rank 0 appends to `restart` after its removal. `latest` is another link. The job also removes a published directory."""

import os
import pathlib
import sys

import nfs_site

OPERATIONS = f"""0 open 0 restart wa
{0 if nfs_site.IS_CONTROL else 1} unlink restart
0 write 0 10 1
0 close 0
1 rmdir empty
"""

hosts = nfs_site.create_hosts(3)
directory = nfs_site.create_launch_directory("launch")
(directory / "restart").write_text("old\n")
(directory / "empty").mkdir()
for name in ["restart", "empty"]:
    os.chown(directory / name, nfs_site.USER_ID, 0)
os.link(directory / "restart", directory / "latest")
script_path = pathlib.Path("/run/operations")
script_path.write_text(OPERATIONS)
options = "--ranks 2 --parity 1 --spares 0 --failure-timeout 15s --checkpoint-interval 1h"
job = nfs_site.SiteJob(hosts, directory.name, f"{options} -- ./model {script_path}")
statuses = set(job.wait_for_exit(120))
actual = (statuses, (directory / "latest").stat().st_size, (directory / "empty").exists())
expected = ({0}, 14, False)
print(f"expected (statuses, length, has_directory)={expected}, got {actual}")
if statuses != {0}:
    print(job.read_stream("stderr")[-600:])
sys.exit(actual != expected)
