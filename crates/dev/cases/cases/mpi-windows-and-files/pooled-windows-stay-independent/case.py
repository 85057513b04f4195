import compile_and_compare as case

for mpi in case.select_variants("mpich mpich5"):
    model = case.compile_source(mpi=mpi)
    expected = case.run_mpiexec(mpi, [model], mpi=mpi, timeout=120, environment={"STEP_MICROSECONDS": "0"})
    job = case.start_job(mpi, [model], ["--ranks-per-node", 2], timeout=200, gate_steps=[180])
    if not case.is_control:
        case.kill_first_worker(job, 10)
    case.compare_values(mpi, (0, expected), case.get_job_result(job))
case.exit_with_result()
