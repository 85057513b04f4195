import compile_and_compare as case

for mpi in case.select_variants("mpich mpich5"):
    model = case.compile_source(mpi=mpi, uses_api=True)
    launcher_options = ["--mpi-launcher", f"{case.MPI_COMMANDS[mpi][1][0]} -n $RESPARE_RANK_COUNT"]
    for label, options in [(mpi, []), (f"{mpi}-launcher", launcher_options)]:
        options = ["--snapshot", "regions", "--ranks-per-node", 2, *options]
        job = case.start_job(label, [model], options, rank_count=4)
        case.compare_values(label, (0, "done"), case.get_job_result(job))
case.exit_with_result()
