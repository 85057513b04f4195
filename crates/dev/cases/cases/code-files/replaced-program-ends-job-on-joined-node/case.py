import atexit
import subprocess

import compile_and_compare as case
from harness import Job

SOURCE = "../../common/argument_printer.c"
OPTIONS = ["--ranks", "2", "--parity", "1", "--spares", "0", "--checkpoint-interval", "100ms",
           "--failure-timeout", "5s", "--snapshot", "regions"]
model = case.compile_source(SOURCE, uses_api=True)
rebuilt_model = case.compile_source(SOURCE, options=["-O0"], uses_api=True, output_name="rebuilt")
command = ["env", "STEP_MICROSECONDS=40000", model, "finished"]
job = Job(case.build_directory, case.work_directory / "launch", OPTIONS, command, gate_steps=[200])
case.require_precondition(job.wait_until(lambda: len(job.read_events("epoch_saved")) > 1), job.get_stderr_tail())
if not case.is_control:
    rebuilt_model.replace(model)


def has_copy():
    copies = job.output_directory.glob(".respare/staging-*/code-copies/*")
    return any(not path.name.startswith(("copy", ".")) for path in copies)


spare = subprocess.Popen(
    [case.respare, "agent", "--join", "--output-directory", job.output_directory, "--listen", "127.0.0.1:0",
     *OPTIONS, "--", *command], cwd=job.launch_directory, stdin=subprocess.DEVNULL, env=job.environment)
atexit.register(case.terminate_process, spare)
case.require_precondition(job.wait_until(lambda: job.get_live_nodes("spare")), "the spare did not join")
if not case.is_control:
    case.require_precondition(job.wait_until(has_copy), "no agent has stored the first version")
case.kill_first_worker(job, 0)
status, _ = case.get_job_result(job)
case.compare_values("refusal", (0, False), (status, "differs from the file" in job.stderr_path.read_text()))
case.exit_with_result()
