"""After the signal, the inner script must archive each restart file, and the job must have status 0."""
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
script = work_directory / "inner.sh"
script.write_text(f"""#!/bin/bash
trap 'echo cleanup' EXIT
{'' if is_control else 'trap : USR1; trap - USR1'}
"$1"
cp "restart.$RESPARE_RANK" "archive.$RESPARE_RANK"
""")
script.chmod(0o755)
job = start_job("job", ["bash", "-c", '"$0" "$1" || exit; echo end', script, model])
require_precondition(job.wait_for_saved_step(10), f"no epoch was saved: {job.get_stderr_tail()}")
subprocess.run([respare, "stop", "--signal", "USR1", "--output-directory", job.output_directory],
               timeout=40, check=True)
status, _ = get_job_result(job)
file_count = len(list(job.output_directory.glob("archive.*")))
compare_values("status and count of archive files", (0, 2), (status, file_count))
exit_with_result()
