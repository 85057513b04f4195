"""The wrapper creates its scratch directory with `mkdir -p` in a $TMPDIR that is outside /tmp."""
import os
import pathlib
import sys
import tempfile

from harness import Job

build_directory, model, work_directory = sys.argv[1:]
is_temporary = work_directory.startswith(("/tmp/", "/var/tmp/"))
parent_directory = tempfile.TemporaryDirectory(dir=pathlib.Path.home() if is_temporary else work_directory)
os.environ["TMPDIR"] = f"{parent_directory.name}/tmp"
os.mkdir(os.environ["TMPDIR"])
option = "" if os.environ.get("CONTROL") else "-p"
wrapper = f'set -e; mkdir {option} "$TMPDIR/run.$$"; echo 1 > "$TMPDIR/run.$$/namelist"; {model}; rm -r "$TMPDIR/run.$$"'
job = Job(build_directory, f"{work_directory}/launch",
          ["--ranks", 1, "--parity", 1, "--checkpoint-interval", "250ms", "--failure-timeout", "5s"], ["sh", "-c", wrapper],
          gate_steps=[200])
assert job.wait_for_saved_step(60), job.get_stderr_tail()
job.kill_node(job.get_live_nodes("worker")[0])
status = job.wait_for_exit()
print(f"{job.get_stderr_tail(3)}\nstatus={status}, expected 0")
sys.exit(0 if status == 0 else 1)
