import os

import compile_and_compare as case

compiler, launcher = case.MPI_COMMANDS["mpich5"]
case.MPI_COMMANDS["mpich5"] = (compiler if case.is_control else f"{compiler}_abi", launcher)
model = case.compile_source(mpi="mpich5", uses_api=True)
expected = case.run_mpiexec("job", [model], mpi="mpich5")
job = case.start_job("job", [model], ["--snapshot", "regions"])
if job.wait_for_saved_step(5):
    job.kill_node(job.get_live_nodes("worker")[0])
status, output = case.get_job_result(job)
if status == 1 and "in flight" in job.stderr_path.read_text() and not job.killed_pids:
    print("crossing message: RIGHT: refused")
else:
    case.require_precondition(job.read_events("recovery_started"), "no recovery has started")
    case.compare_values("crossing message", (0, expected), (status, output))

model = case.compile_source("balanced.c", "mpich5", uses_api=True)
expected = case.run_mpiexec("balanced", [model], mpi="mpich5")
# Over UCX, MPICH 5 hangs if a message from another node precedes its MPI_ANY_SOURCE receive, also under mpiexec.
os.environ["MPIR_CVAR_CH4_NETMOD"] = "ofi"
job = case.start_job("balanced", [model], ["--snapshot", "regions"])
case.compare_values("balanced messages", (0, expected), case.get_job_result(job))
case.exit_with_result()
