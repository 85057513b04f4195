import subprocess

import compile_and_compare as case

OPTIONS = ["-shared", "-fPIC", "-Wl,-z,lazy,--no-as-needed"]
VARIANTS = {"lazy": ("openmpi", []), "dlsym": ("mpich", ["-DUSES_DLSYM"]), "stored": ("mpich", ["-DSTORES_ADDRESS"])}

loader = case.work_directory / "loader"
subprocess.run(["gcc", case.case_directory / "loader.c", "-o", loader, "-ldl"], check=True)
for variant in case.select_variants("lazy dlsym stored"):
    mpi, profiler_options = VARIANTS[variant]
    profilers = [] if case.is_control else [case.compile_source("profiler.c", mpi, [*OPTIONS, *profiler_options])]
    solver = case.compile_source("solver.c", mpi, OPTIONS)
    plugin = case.compile_source("model.c", mpi, [*OPTIONS, *profilers, solver])
    command = [loader, plugin, case.build_directory / "librespare.so"]
    expected = case.run_mpiexec(variant, command, mpi=mpi)
    job = case.start_job(variant, command, ["--snapshot", "regions"], interval="100ms")
    case.compare_values(f"{variant}: balanced messages", (0, expected), case.get_job_result(job))
case.exit_with_result()
