"""After the signal, the inner script must run to its end, and the job must exit with status 0."""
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
script = 'trap "echo cleanup" EXIT; "$0"; echo finished'
inner_command = ["bash" if is_control else "ksh", "-c", script, model]
job = start_job("job", ["sh", "-c", '"$@"; exit', "outer", *inner_command])
require_precondition(job.wait_for_saved_step(10), f"no epoch was saved: {job.get_stderr_tail()}")
subprocess.run([respare, "stop", "--signal", "USR1", "--output-directory", job.output_directory],
               timeout=40, check=True)
status, stdout = get_job_result(job)
compare_values("status and finished inner scripts", (0, 2), (status, stdout.count("finished")))
exit_with_result()
