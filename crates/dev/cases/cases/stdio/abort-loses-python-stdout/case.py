import os

from compile_and_compare import (
    case_directory,
    compare_values,
    exit_with_result,
    get_job_result,
    is_control,
    start_job,
)

# The result of Open MPI's mpiexec, which is not run because it sometimes hangs after an abort.
EXPECTED = (3, "step 0\nstep 1\nstep 2\nthe model is unstable")

os.environ.pop("PYTHONUNBUFFERED", None)
options = ["-u"] if is_control else []
job = start_job("abort", ["/usr/bin/python3", *options, case_directory / "model.py"])
compare_values("stdout before the abort", EXPECTED, get_job_result(job))
exit_with_result()
