"""The grown mapping must show the file's zeros, as it does without a failure."""
from compile_and_compare import *

job = start_job("job", [compile_source(mpi="mpich")], gate_steps=[40])
if not is_control:
    kill_first_worker(job, 10)
compare_values("status and bytes of the grown mapping", (0, "bytes 1 0"), get_job_result(job))
exit_with_result()
