from compile_and_compare import *
from file_tree import read_tree

command = [compile_source(uses_api=True), "suffix" if is_control else "fixed_name"]
expected_stdout = run_mpiexec("launch", command)
job = start_job("launch", command)
compare_values("job", (0, expected_stdout), get_job_result(job))
compare_values("files", read_tree(work_directory / "launch-plain"), read_tree(job.output_directory))
exit_with_result()
