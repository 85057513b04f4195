import compile_and_compare as case

for mpi in case.select_variants("mpich mpich5"):
    model = case.compile_source(mpi=mpi, uses_api=True)
    expected = case.run_mpiexec(mpi, [model], mpi=mpi)
    job = case.start_job(mpi, [model], ["--snapshot", "regions"], timeout=20)
    case.compare_values(f"{mpi}: collective in a delete callback", (0, expected), case.get_job_result(job))
case.exit_with_result()
