from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    select_variants,
    start_job,
)

MPI_ERR_RANK, MPICH_ERR_TRUNCATE, OPEN_MPI_ERR_OTHER = 6, 14, 16
# The exit status and the number of generations.
EXPECTED = {
    "once": (0, 2),
    "always": (OPEN_MPI_ERR_OTHER, 5),
    "abort": (7, 1),
    "exit": (7, 1),
    "invalid_rank": (MPI_ERR_RANK, 1),
    "truncation": (MPICH_ERR_TRUNCATE, 1),
    "exit_on_error": (0, 2),
    "abort_on_error": (0, 2),
}
VARIANTS = """mpich5:image:once openmpi:regions:once openmpi:image:always mpich5:image:abort mpich:image:exit
    openmpi:regions:invalid_rank mpich5:image:truncation openmpi:image:exit_on_error mpich5:regions:abort_on_error"""
jobs = {}
for variant in select_variants(VARIANTS):
    mpi, snapshot, ending = variant.split(":")
    name = variant.replace(":", "-")
    command = [compile_source(mpi=mpi, uses_api=True, output_name=f"model-{name}"), ending, snapshot]
    jobs[variant] = start_job(name, command, ["--snapshot", snapshot], interval="never", timeout=90)
for variant, job in jobs.items():
    status, generation_count = EXPECTED[variant.split(":")[2]]
    actual = (*get_job_result(job), len(job.read_events("rank_started")) // 2)
    compare_values(variant, (status, "sending", generation_count), actual)
exit_with_result()
