"""Another process stores files in a dated directory of /tmp that the job's wrapper has created."""
import os
import pathlib
import sys
import tempfile

from harness import Job

build_directory, model, work_directory = sys.argv[1:]
temporary_directory = tempfile.TemporaryDirectory(dir="/tmp")
scratch_directory = pathlib.Path(temporary_directory.name)
os.environ["SCRATCH"] = str(scratch_directory)
# The time of day stands for a date that changes during a long job.
wrapper = f'mkdir -p "$SCRATCH/results-$(date +%H%M%S)"; {model}; echo finished'
job = Job(build_directory, f"{work_directory}/launch",
          ["--ranks", 1, "--parity", 1, "--checkpoint-interval", "250ms", "--failure-timeout", "5s"], ["sh", "-c", wrapper],
          gate_steps=[200])
assert job.wait_for_saved_step(20), job.get_stderr_tail()
other_file = next(scratch_directory.glob("results-*")) / "other-job" / "result"
other_file.parent.mkdir()
other_file.write_text("the only copy")
assert job.wait_for_saved_step(120), job.get_stderr_tail()
if not os.environ.get("CONTROL"):
    job.kill_node(job.get_live_nodes("worker")[0])
status = job.wait_for_exit()
copy_count = sum("result" in names for _, _, names in os.walk(scratch_directory))
print(f"status={status}; the other process's file has copy_count={copy_count}, expected 1")
sys.exit(0 if (status, copy_count) == (0, 1) else 1)
