import pathlib
import subprocess

import compile_and_compare as case

script_path = pathlib.Path("/usr/share/doc/wrapper.sh")
subprocess.run(["mount", "-t", "tmpfs", "tmpfs", script_path.parent], check=True)
script_path.write_text('exec "$1" first\n')
model = case.compile_source("../../common/argument_printer.c", uses_api=True)
job = case.start_job("launch", ["bash", script_path, model], ["--snapshot", "regions"], rank_count=1, gate_steps=[200])
case.require_precondition(job.wait_until(lambda: len(job.read_events("epoch_saved")) > 1), job.get_stderr_tail())
script_path.unlink()
script_path.write_text('exec "$1" second\n')
if not case.is_control:
    case.kill_first_worker(job, 0)
case.compare_values("version", (0, "first"), case.get_job_result(job))
case.exit_with_result()
