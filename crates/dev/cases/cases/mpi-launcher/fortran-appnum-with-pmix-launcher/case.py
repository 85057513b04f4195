import subprocess

from compile_and_compare import (
    MPI_COMMANDS,
    build_directory,
    case_directory,
    compare_values,
    exit_with_result,
    get_job_result,
    include_directory,
    is_control,
    start_job,
    work_directory,
)

model = work_directory / "model"
sources = [include_directory / "respare.f90", case_directory / "model.f90"]
libraries = [f"-L{build_directory}", f"-Wl,-rpath,{build_directory}", "-lrespare"]
subprocess.run(["mpifort.openmpi", *sources, "-o", model, *libraries], cwd=work_directory, check=True)
launcher = [] if is_control else ["--mpi-launcher", " ".join([*MPI_COMMANDS["openmpi"][1], "-n 2"])]
job = start_job("job", [model, ":", "-n", "1", model], ["--snapshot", "regions", *launcher])
compare_values("appnum", (0, "0 0\n1 1"), get_job_result(job))
exit_with_result()
