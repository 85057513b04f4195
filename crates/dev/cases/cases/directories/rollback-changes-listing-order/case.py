"""The job must print the same listing with and without the failure."""
from compile_and_compare import *

model = compile_source(mpi="mpich")
print("mpiexec:", run_mpiexec("reference", [model], mpi="mpich"))
expected = get_job_result(start_job("no-failure", [model], timeout=80))
require_precondition(expected[0] == 0, "the job without a failure has failed")
job = start_job("failure", [model], timeout=80, gate_steps=[] if is_control else [70])
if not is_control:
    kill_first_worker(job, 30)
compare_values("status and order of the listing", expected, get_job_result(job))
exit_with_result()
