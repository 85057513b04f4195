"""Changes the published file `log` between the program's writes at steps 80 and 230."""
import os
import pathlib
import subprocess
import sys

from harness import Job

CASES = [("append", "mv log log.1", "row 230\n"),
         ("append", "echo note >> log", "row 0\nrow 80\nnote\nrow 230\n"),
         ("update", "mv log log.1", "row 230\n")]
build_directory, work_directory, model = sys.argv[1:]
failure_count = 0
for index, (mode, edit_command, expected) in enumerate(CASES):
    # CONTROL=1 makes the same edits, and the program writes by relative path.
    variant = "relative-path" if os.environ.get("CONTROL") else mode
    job = Job(build_directory, pathlib.Path(work_directory, f"job-{index}"),
                             ["--ranks", 2, "--checkpoint-interval", "200ms"], [model, variant], 30, is_in_place=True,
              gate_steps=[200])
    log_path = job.launch_directory / "log"
    if job.wait_for_saved_step(120) and job.wait_until(lambda: "row 80" in log_path.read_text()):
        subprocess.run(edit_command, shell=True, cwd=job.launch_directory, check=True)
    status = job.wait_for_exit()
    actual = log_path.read_text() if log_path.exists() else None
    print(f"{variant}, `{edit_command}`: status={status} log={actual!r}; expected status=0 log={expected!r}")
    if status:
        print(job.get_stderr_tail(1))
    failure_count += (status, actual) != (0, expected)
sys.exit(failure_count > 0)
