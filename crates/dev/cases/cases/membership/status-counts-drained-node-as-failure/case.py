import re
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

job = start_job("job", [compile_source("../../process-tree/csh-unlimit-ends-job/model.c", mpi="mpich")], timeout=90, gate_steps=[60])


def run_command(*words):
    return subprocess.check_output([respare, *map(str, words), "--output-directory", job.output_directory], text=True)


require_precondition(job.wait_for_saved_step(1), job.get_stderr_tail())
job.kill_node(job.get_live_nodes("spare")[0])
require_precondition(job.wait_until(lambda: job.read_events("node_fenced")), "the spare is not fenced")
if not is_control:
    run_command("drain", job.get_live_nodes("worker")[0])
compare_values("failures", ["1 nodes fenced, 0 rollbacks"], re.findall(r"Failures\W+(.*)", run_command("status")))
require_precondition(get_job_result(job)[0] == 0, "the job has failed")
exit_with_result()
