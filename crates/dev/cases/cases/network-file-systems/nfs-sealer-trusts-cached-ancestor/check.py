"""Rank 0 replaces the file `output/history` with a new directory, and writes `output/history/result`, which worker 1 seals.

Worker 0 seals all other names.
"""

import os
import pathlib
import sys

import nfs_site

# Worker 0 seals the name of the control.
RESULT_NAME = "output/history/data" if nfs_site.IS_CONTROL else "output/history/result"
OPERATIONS = f"""0 mkdir output
0 put output/history wct 0 10 1
1 get output/history
0 rename output/history output/saved
0 mkdir output/history
0 put {RESULT_NAME} wct 0 100 2
"""

hosts = nfs_site.create_hosts(3)
directory = nfs_site.create_launch_directory(f"launch-{os.getpid()}")
script_path = pathlib.Path(f"/run/operations-{os.getpid()}")
script_path.write_text(OPERATIONS)
if sys.argv[1:] == ["mpiexec"]:
    result = nfs_site.run_mpiexec(hosts[:2], directory.name, f"./model {script_path}")
    statuses, stderr = [result.returncode], result.stderr
else:
    options = "--ranks 2 --parity 1 --spares 0 --failure-timeout 15s --checkpoint-interval 1h"
    job = nfs_site.SiteJob(hosts, directory.name, f"{options} -- ./model {script_path}")
    statuses, stderr = job.wait_for_exit(120), job.read_stream("stderr")
length = (directory / RESULT_NAME).stat().st_size if (directory / RESULT_NAME).exists() else None
print(f"statuses={statuses} length={length} for {RESULT_NAME}, expected status 0 and length=100")
if set(statuses) != {0}:
    print(stderr[-600:])
sys.exit(set(statuses) != {0} or length != 100)
