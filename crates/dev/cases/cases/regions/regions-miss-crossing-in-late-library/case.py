import subprocess

from compile_and_compare import (
    build_directory,
    case_directory,
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    include_directory,
    select_variants,
    start_job,
    work_directory,
)

model = work_directory / "model"
libraries = [f"-L{build_directory}", f"-Wl,-rpath,{build_directory}", "-lrespare"]
for variant in select_variants("openmpi mpich5 mpich-pg"):
    mpi, *suffixes = variant.split("-")
    options = [f"-I{include_directory}", *(f"-{suffix}" for suffix in suffixes)]
    subprocess.run(["gcc", *options, case_directory / "model.c", "-o", model, *libraries], check=True)
    plugin, copy = (
        compile_source("plugin.c", mpi, ["-shared", "-fPIC"], output_name=f"{mpi}-{index}.so") for index in range(2)
    )
    jobs = {
        name: start_job(f"{mpi}-{name}", [model, plugin, copy, name], ["--snapshot", "regions"])
        for name in ["crossing", "balanced"]
    }
    status = jobs["crossing"].wait_for_exit()
    is_reported = "in flight" in jobs["crossing"].stderr_path.read_text()
    compare_values(f"{mpi} crossing", (1, True), (status, is_reported))
    compare_values(f"{mpi} balanced", (0, "20"), get_job_result(jobs["balanced"]))
exit_with_result()
