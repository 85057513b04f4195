import os
import subprocess

import compile_and_compare as case


def compile_object(mpi, macro, *link_options):
    options = ["-shared", "-fPIC", f"-D{macro}", "-Wl,-z,lazy,--no-as-needed", *link_options]
    return case.compile_source("objects.c", mpi, options, output_name=f"{macro}-{mpi}.so")


loader = case.work_directory / "loader"
subprocess.run(["gcc", f"-I{case.include_directory}", case.case_directory / "model.c", "-o", loader,
                f"-L{case.build_directory}", f"-Wl,-rpath,{case.build_directory}", "-lrespare"], check=True)
# Open MPI's MPI_Init makes its library global, so a lazy import bypasses the profiler under mpiexec too.
for mpi, binding in [("openmpi", os.RTLD_NOW), ("mpich", os.RTLD_LAZY)]:
    plugin = compile_object(mpi, "PLUGIN", compile_object(mpi, "PROFILER"), compile_object(mpi, "SOLVER"))
    serial_plugin = compile_object(mpi, "SERIAL_PLUGIN", compile_object(mpi, "STUB", "-Wl,--hash-style=sysv"))
    model = case.compile_source(mpi=mpi, options=["-DUSES_MPI"], uses_api=True)
    commands = {"profiler": [loader, plugin, binding], "stub": [model, serial_plugin, binding | os.RTLD_DEEPBIND]}
    for variant in case.select_variants("profiler stub"):
        label = f"{variant}-{mpi}"
        expected = case.run_mpiexec(label, commands[variant], mpi=mpi)
        job = case.start_job(label, commands[variant], ["--snapshot", "regions"])
        case.compare_values(label, (0, expected), case.get_job_result(job))
case.exit_with_result()
