import compile_and_compare as case

model = case.compile_source(mpi="mpich")
expected = case.run_mpiexec("launch", [model, 0], rank_count=4, mpi="mpich")
job = case.start_job("launch", [model, 50000], ["--ranks-per-node", 2], rank_count=4, gate_steps=[40])
if not case.is_control:
    case.kill_first_worker(job, 3)
case.compare_values("result", (0, expected), case.get_job_result(job))
case.exit_with_result()
