import compile_and_compare as case

compiler, launcher = case.MPI_COMMANDS["mpich5"]
case.MPI_COMMANDS["mpich5"] = (compiler if case.is_control else f"{compiler}_abi", launcher)
model = case.compile_source(mpi="mpich5", uses_api=True)
# The agent sets this variable for the ranks of a site's launcher.
job = case.start_job("job", ["env", "RESPARE_APPLICATION_INDEX=3", model], ["--snapshot", "regions"])
case.compare_values("attributes", (0, "3 0 1"), case.get_job_result(job))
case.exit_with_result()
