from compile_and_compare import (
    MPI_COMMANDS,
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    start_job,
)

command, launcher = [compile_source()], " ".join([*MPI_COMMANDS["openmpi"][1], "-n 2"])
job = start_job("abort", command, ["--mpi-launcher", launcher])
compare_values("abort", (0, ""), get_job_result(job))
exit_with_result()
