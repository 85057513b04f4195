from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    select_variants,
    start_job,
)

for variant in select_variants("openmpi:gatherv mpich5:intercomm openmpi:retired"):
    mpi, wait = variant.split(":")
    name, command = f"{mpi}-{wait}", [compile_source(mpi=mpi), wait]
    expected = f"final value {1 if wait == 'retired' else 11}"
    job = start_job(name, command, ["--ranks-per-node", 2], rank_count=4, interval="100ms", timeout=60)
    job.wait_until(lambda job=job: job.stderr_path.read_text().count("set up") == 4)
    count = len(job.read_events("epoch_saved")) + 3
    job.wait_until(lambda job=job, count=count: len(job.read_events("epoch_saved")) >= count)
    if job.process.poll() is None:
        job.kill_node(job.get_live_nodes("worker")[0])
    actual = (*get_job_result(job), len(job.read_events("recovery_completed")))
    compare_values(variant, (0, expected, 1), actual)
exit_with_result()
