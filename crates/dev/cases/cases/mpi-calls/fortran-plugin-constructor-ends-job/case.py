import subprocess

from compile_and_compare import (
    case_directory,
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    is_control,
    run_mpiexec,
    start_job,
    work_directory,
)

plugin = work_directory / "plugin.so"
source = case_directory / "../late-fortran-op-create-faults/plugin.f90"
subprocess.run(["mpifort.openmpi", "-shared", "-fPIC", f"-DQUERIES_RANK_FIRST={int(is_control)}", source,
                case_directory / "constructor.c", "-o", plugin], cwd=work_directory, check=True)
command = [compile_source(options=["-ldl"]), plugin]
compare_values("plugin", (0, run_mpiexec("plugin", command)), get_job_result(start_job("plugin", command)))
exit_with_result()
