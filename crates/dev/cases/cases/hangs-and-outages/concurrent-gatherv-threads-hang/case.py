import compile_and_compare as case

for mpi in case.select_variants("openmpi"):
    command = [case.compile_source(mpi=mpi), "short" if case.is_control else "long"]
    expected = case.run_mpiexec(mpi, command, mpi=mpi)
    job = case.start_job(mpi, command, interval="60s", timeout=40)
    result = case.get_job_result(job)
    if result[0] is None:
        print("HANG in MPI_Gatherv")
    case.compare_values(mpi, (0, expected), result)
case.exit_with_result()
