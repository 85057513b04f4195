from compile_and_compare import *

model = compile_source(mpi="mpich", uses_api=True)
(work_directory / "numbers").write_text("".join(f"{number}\n" for number in range(41)))
# `Job` has no option for stdin, so a script redirects it.
script = work_directory / "respare"
script.write_text(f'#!/bin/sh\nexec "{respare}" "$@" < "{work_directory}/numbers"\n')
script.chmod(0o755)
options = ["--ranks", 1, "--parity", 1, "--spares", 1, "--checkpoint-interval", "200ms", "--failure-timeout", "20s",
           "--snapshot", "regions"]
job = Job(work_directory, work_directory / "job", options, [model], gate_steps=[20])
if job.wait_for_saved_step(20) and not is_control:
    job.kill_node(job.get_live_nodes("worker")[0])
job.open_gates()
result = get_job_result(job)
if result[0] == 2 and "at a checkpoint call" in job.get_stderr_tail(5):
    print("RIGHT: the job refuses the open stream")
else:
    compare_values("sum of stdin", (0, "820"), result)
exit_with_result()
