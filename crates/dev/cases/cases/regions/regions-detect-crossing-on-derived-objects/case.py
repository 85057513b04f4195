from compile_and_compare import *

options = ["--snapshot", "regions"]
mpi_names = select_variants("openmpi mpich")
models = {mpi: compile_source(mpi=mpi, uses_api=True) for mpi in mpi_names}
crossing_jobs = {variant: start_job(variant, [models[mpi_names[0]], variant], options, timeout=120)
                 for variant in ("idup", "group", "inter", "epoch")}
for mpi, model in models.items():
    job = start_job(f"complete-{mpi}", [model, "complete"], options, timeout=120)
    compare_values(f"complete, {mpi}", 0, get_job_result(job)[0])
    require_precondition(len(job.read_events("epoch_started")) > 1, "no epoch followed the first step")
for variant, job in crossing_jobs.items():
    compare_values(variant, (1, True), (job.wait_for_exit(), "is in flight" in job.stderr_path.read_text()))
exit_with_result()
