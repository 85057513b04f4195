import os

from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    is_control,
    kill_first_worker,
    require_precondition,
    run_mpiexec,
    start_job,
    work_directory,
)

model = compile_source(mpi="mpich", options=[f"-L{work_directory}", "-lmpi_cells", f"-Wl,-rpath,{work_directory}"])
expected, with_cells = (run_mpiexec(value, [model], 4, "mpich", environment={"MPICH_SHARED_MEM_COLL_OPT": value}) for value in "01")
require_precondition(expected != with_cells, "the cells do not change the sums")

os.environ["MPICH_SHARED_MEM_COLL_OPT"] = "1"
job = start_job("restored", [model], ["--ranks-per-node", 4], rank_count=4, gate_steps=[10])
if not is_control:
    kill_first_worker(job, 10)
compare_values("sums", (0, expected), get_job_result(job))

os.environ["IGNORE_CELL_OPTION"] = "1"
job = start_job("refused", [model], ["--ranks-per-node", 4], rank_count=4)
compare_values("cells that stay enabled", (2, True), (job.wait_for_exit(), "equal communicators" in job.get_stderr_tail()))
exit_with_result()
