import compile_and_compare as case

for mpi in case.select_variants("openmpi openmpi5"):
    command = [case.compile_source(mpi=mpi), "d" * (1 if case.is_control else 240)]
    expected = case.run_mpiexec(mpi, command, mpi=mpi, environment={"STEP_MICROSECONDS": "0"})
    job = case.start_job(mpi, command, timeout=120, gate_steps=[200])
    case.kill_first_worker(job, 10)
    case.compare_values(mpi, (0, expected), case.get_job_result(job))
case.exit_with_result()
