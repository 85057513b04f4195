"""A program's two opens must survive a restore. A step's open continues at the next byte."""
import pathlib
import sys

from harness import Job
from verdict import compare_values, exit_with_result, require_precondition

build_directory, work_directory, model = map(pathlib.Path, sys.argv[1:])
(work_directory / "records").write_text("1.5 2.5 3.5 4.5")
# `Job` has no option for stdin, so a script redirects it.
script = work_directory / "respare"
script.write_text(f'#!/bin/sh\nexec "{build_directory}/respare" "$@" < "{work_directory}/records"\n')
script.chmod(0o755)
options = ["--ranks", 1, "--parity", 1, "--spares", 1, "--checkpoint-interval", "200ms", "--failure-timeout", "5s",
           "--snapshot", "regions"]

job = Job(work_directory, work_directory / "restored", options, [model, "/dev/stdin"], gate_steps=[20])
require_precondition(job.wait_for_saved_step(20), job.get_stderr_tail())
job.kill_node(job.get_live_nodes("worker")[0])
compare_values("two opens", (0, "1.5 2.5"), (job.wait_for_exit(), job.stdout_path.read_text().strip()))

job = Job(work_directory, work_directory / "step", options, [model, "/dev/fd/0", "step"], gate_steps=[20])
require_precondition(job.wait_for_saved_step(20), job.get_stderr_tail())
compare_values("open in a step", (0, "1.5 2.5 3.5"), (job.wait_for_exit(), job.stdout_path.read_text().strip()))
exit_with_result()
