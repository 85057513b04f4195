import os

import compile_and_compare as case

compiler, launcher = case.MPI_COMMANDS["mpich5"]
case.MPI_COMMANDS["mpich5"] = (compiler if case.is_control else f"{compiler}_abi", launcher)
model = case.compile_source(mpi="mpich5", uses_api=True)
os.environ["UCX_TLS"] = "tcp,self"
expected = case.run_mpiexec("job", [model], mpi="mpich5")
job = case.start_job("job", [model], ["--snapshot", "regions"], interval="50ms")
case.compare_values("buffered message", (0, expected), case.get_job_result(job))
case.exit_with_result()
