from compile_and_compare import *

model = compile_source(mpi="mpich", uses_api=True)
(work_directory / "parameter").write_text("1.5\n")
# `Job` has no option for stdin, so a script redirects it.
script = work_directory / "respare"
script.write_text(f'#!/bin/sh\nexec "{respare}" "$@" < "{work_directory}/parameter"\n')
script.chmod(0o755)
options = ["--ranks", 1, "--parity", 1, "--spares", 1, "--checkpoint-interval", "200ms", "--failure-timeout", "5s",
           "--snapshot", "regions"]
for variant in select_variants("open child", "closed"):
    job = Job(work_directory, work_directory / variant, options, [model, variant], gate_steps=[20])
    if job.wait_for_saved_step(20):
        job.kill_node(job.get_live_nodes("worker")[0])
    compare_values(f"{variant}: status and parameter", (0, "1.5"), get_job_result(job))
exit_with_result()
