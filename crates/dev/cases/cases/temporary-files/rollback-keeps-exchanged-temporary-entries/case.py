"""Each directory must end with the one file that the other had."""
from compile_and_compare import *

os.environ["TMPDIR"] = str(create_directory("scratch"))
command = [compile_source(mpi="mpich"), "rename" if is_control else "exchange", os.environ["TMPDIR"]]
job = start_job("job", command, interval="10m", timeout=60, gate_steps=[30, 40])
require_precondition(job.wait_for_saved_step(0), f"no epoch was saved: {job.get_stderr_tail()}")
job.open_gates(30)
require_precondition(job.wait_until(lambda: "swapped" in job.stderr_path.read_text()), job.get_stderr_tail())
job.kill_node(job.get_live_nodes("worker")[1])
compare_values("status and files of the swapped directories", (0, "current/new:2 next/old:1"), get_job_result(job))
exit_with_result()
