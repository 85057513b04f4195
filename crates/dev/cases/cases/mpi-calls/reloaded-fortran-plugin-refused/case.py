import subprocess

from compile_and_compare import (
    case_directory,
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    run_mpiexec,
    start_job,
    work_directory,
)

plugin = work_directory / "plugin.so"
options = ["-shared", "-fPIC", case_directory / "plugin.f90", "-o", plugin]
subprocess.run(["mpifort.openmpi", *options], check=True)
command = [compile_source(options=["-ldl"]), plugin]
expected = run_mpiexec("reload", command)
compare_values("reload", (0, expected), get_job_result(start_job("reload", command)))
exit_with_result()
