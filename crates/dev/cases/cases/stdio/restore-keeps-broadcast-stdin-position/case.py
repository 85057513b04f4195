from compile_and_compare import *

model = compile_source(mpi="mpich", uses_api=True)
(work_directory / "numbers").write_text("".join(f"{number}\n" for number in range(20)))
# `Job` has no option for stdin, so a script redirects it.
script = work_directory / "respare"
script.write_text(f'#!/bin/sh\nSLURM_JOB_ID=1 exec "{respare}" "$@" < "{work_directory}/numbers"\n')
script.chmod(0o755)
for kind in ("image", "regions"):
    options = ["--local", "--ranks", 3, "--ranks-per-node", 2, "--parity", 1, "--spares", 1, "--checkpoint-interval", "200ms",
               "--failure-timeout", "10s", "--snapshot", kind]
    job = Job(work_directory, work_directory / kind, options, [model, kind], gate_steps=[5])
    require_precondition(job.wait_for_saved_step(5), job.get_stderr_tail())
    if not is_control:
        job.kill_node(job.get_live_nodes("worker")[-1])
    compare_values(kind, (0, "135"), get_job_result(job))
exit_with_result()
