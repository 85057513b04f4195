"""After the signal, the wrapper must archive each restart file, and the job must have status 0."""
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
)

model = compile_source("../exit-trap-makes-stop-signal-kill-wrapper/model.c", mpi="mpich")
script = f"""
trap 'echo cleanup' EXIT
trap 'echo stopping' USR1
run_model() {{ "$0"; cp "restart.$RESPARE_RANK" "archive.$RESPARE_RANK"; }}
run_model {'' if is_control else '| tee "log.$RESPARE_RANK"'}
echo end
"""
job = start_job("job", ["bash", "-c", script, model])
require_precondition(job.wait_for_saved_step(10), f"no epoch was saved: {job.get_stderr_tail()}")
subprocess.run([respare, "stop", "--signal", "USR1", "--output-directory", job.output_directory],
               timeout=40, check=True)
status, _ = get_job_result(job)
archive_count = len(list(job.output_directory.glob("archive.*")))
compare_values("status and count of archived restart files", (0, 2), (status, archive_count))
exit_with_result()
