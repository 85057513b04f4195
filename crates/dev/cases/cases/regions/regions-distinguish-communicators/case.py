from compile_and_compare import *

for mpi in ("openmpi", "mpich"):
    model = compile_source(mpi=mpi, uses_api=True)
    job = start_job(f"crossing-{mpi}", [model, "crossing"], ["--snapshot", "regions"], timeout=120)
    compare_values(f"crossing, {mpi}", 1, get_job_result(job)[0])
    compare_values("names the message", True, "is in flight" in job.stderr_path.read_text())
    expected = run_mpiexec(f"complete-{mpi}", [model, "complete"], mpi=mpi, timeout=120)
    job = start_job(f"complete-{mpi}", [model, "complete"], ["--snapshot", "regions"], timeout=120)
    compare_values(f"complete, {mpi}", (0, expected), get_job_result(job))
    require_precondition(len(job.read_events("epoch_started")) > 1, "no epoch followed the first step")
exit_with_result()
