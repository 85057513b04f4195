import subprocess

from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    is_control,
    require_precondition,
    respare,
    start_job,
    work_directory,
)

model = compile_source("../exit-trap-makes-stop-signal-kill-wrapper/model.c", mpi="mpich")
outer, inner = work_directory / "outer.sh", work_directory / "inner.sh"
outer.write_text('#!/bin/sh\n"$@"\nexit\n')
inner.write_text("#!/bin/bash\ntrap 'touch trapped.$RESPARE_RANK' USR1\n\"$@\"\nexit 0\n")
outer.chmod(0o755)
inner.chmod(0o755)
job = start_job("job", [*([] if is_control else [outer]), inner, model], timeout=90)
require_precondition(job.wait_for_saved_step(10), f"no epoch was saved: {job.get_stderr_tail()}")
job.kill_node(job.get_live_nodes("worker")[0])
require_precondition(job.wait_until(lambda: job.count_epochs_after_recovery(1)), f"no recovery: {job.get_stderr_tail()}")
subprocess.run([respare, "stop", "--signal", "USR1", "--output-directory", job.output_directory], timeout=40, check=True)
status, _ = get_job_result(job)
trap_names = sorted(path.name for path in job.output_directory.glob("trapped.*"))
compare_values("status and files of the trap", (0, ["trapped.0", "trapped.1"]), (status, trap_names))
exit_with_result()
