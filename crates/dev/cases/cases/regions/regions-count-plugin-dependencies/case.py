import subprocess

from compile_and_compare import (
    build_directory,
    case_directory,
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    include_directory,
    start_job,
    work_directory,
)

model, sender = work_directory / "model", work_directory / "sender.so"
libraries = [f"-L{build_directory}", f"-Wl,-rpath,{build_directory}", "-lrespare"]
subprocess.run(["gcc", f"-I{include_directory}", case_directory / "model.c", "-o", model, *libraries], check=True)
includes = subprocess.check_output(["mpicc.openmpi", "--showme:compile"], text=True).split()
subprocess.run(["gcc", "-shared", "-fPIC", *includes, case_directory / "sender.c", "-o", sender], check=True)
plugin = compile_source("plugin.c", options=["-shared", "-fPIC", sender])
for label, options in [("staged", []), ("unstaged", ["--no-stage-relative-paths"])]:
    options = ["--snapshot", "regions", *options]
    job = start_job(f"{label}-balanced", [model, plugin, "balanced"], options)
    compare_values(f"{label} balanced", (0, "20"), get_job_result(job))
    job = start_job(f"{label}-crossing", [model, plugin, "crossing"], options)
    actual = (job.wait_for_exit(), "in flight" in job.stderr_path.read_text())
    compare_values(f"{label} crossing", (1, True), actual)
exit_with_result()
