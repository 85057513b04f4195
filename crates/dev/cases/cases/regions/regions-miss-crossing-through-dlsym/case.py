import compile_and_compare as case

for variant in case.select_variants("openmpi-dlsym mpich-plugin openmpi-early mpich5-early", "openmpi-direct"):
    mpi, sender = variant.split("-")
    model = case.compile_source(mpi=mpi, uses_api=True)
    plugin = case.compile_source("plugin.c", mpi, ["-shared", "-fPIC", "-nostartfiles"])
    options = ["--snapshot", "regions"]
    job = case.start_job(f"{variant}-crossing", [model, sender, plugin, "crossing"], options)
    status = job.wait_for_exit()
    case.compare_values(f"{variant}: crossing message", (1, True), (status, "in flight" in job.stderr_path.read_text()))
    job = case.start_job(f"{variant}-balanced", [model, sender, plugin, "balanced"], options)
    case.compare_values(f"{variant}: balanced messages", (0, "20"), case.get_job_result(job))
case.exit_with_result()
