import os

from compile_and_compare import (
    Job,
    compare_values,
    exit_with_result,
    get_job_result,
    is_control,
    respare,
    work_directory,
)

pipe_path = work_directory / "pipe"
os.mkfifo(pipe_path)
os.write(os.open(pipe_path, os.O_RDWR), "".join(f"{number}\n" for number in range(21)).encode())
# `Job` has no option for stdin, so a script redirects it.
script = work_directory / "respare"
script.write_text(f'#!/bin/sh\nexec "{respare}" "$@" < "{pipe_path}"\n')
script.chmod(0o755)
options = ["--ranks", 1, "--parity", 1, "--spares", 1, "--checkpoint-interval", "200ms",
           "--failure-timeout", "20s", "--snapshot", "regions"]
job = Job(work_directory, work_directory / "job", options, [work_directory / "model"],
          gate_steps=[10])
if job.wait_for_saved_step(10) and not is_control:
    job.kill_node(job.get_live_nodes("worker")[0])
job.open_gates()
result = get_job_result(job)
if result[0] == 2 and "position in stdin" in job.stderr_path.read_text():
    print("RIGHT: the job refuses the open unit")
else:
    compare_values("sum of the piped stdin", (0, "210"), result)
exit_with_result()
