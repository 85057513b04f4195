"""The program must be able to create a file in its working directory."""
from compile_and_compare import *

job = Job(build_directory, work_directory / "job", ["--ranks", 1, "--checkpoint-interval", "1s"],
          [compile_source(mpi="mpich"), "chdir" if is_control else "fchdir"], timeout=90, is_in_place=True)
compare_values("status and result of fopen", (0, "written"), get_job_result(job))
exit_with_result()
