import compile_and_compare as case

for mpi in case.select_variants("mpich mpich5"):
    model = case.compile_source(mpi=mpi)
    expected = case.run_mpiexec(mpi, [model, 0], rank_count=4, mpi=mpi)
    job = case.start_job(mpi, [model, 200000], ["--ranks-per-node", 2], rank_count=4, timeout=120, gate_steps=[12])
    if not case.is_control:
        case.kill_first_worker(job, 2)
    case.compare_values(mpi, (0, expected), case.get_job_result(job))
case.exit_with_result()
