"""After the signal, every rank must write its restart file, and the job must exit with status 0."""
from compile_and_compare import *

command = ["bash" if is_control else "ksh", "-c", 'trap "echo cleanup" EXIT; "$0"; echo finished', compile_source(mpi="mpich")]
job = start_job("job", command)
require_precondition(job.wait_for_saved_step(10), f"no epoch was saved: {job.get_stderr_tail()}")
subprocess.run([respare, "stop", "--signal", "USR1", "--output-directory", job.output_directory], timeout=40, check=True)
compare_values("status and count of restart files", (0, 2), (get_job_result(job)[0], len(list(job.output_directory.glob("restart.*")))))
exit_with_result()
