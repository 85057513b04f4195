import compile_and_compare as case

model = case.compile_source("../mpich-windows-exhaust-context-ids/model.c", mpi="mpich")
command = [model, 600 if case.is_control else 1000, "multiple"]
expected = case.run_mpiexec("windows", command, mpi="mpich", timeout=120)
job = case.start_job("windows", command, ["--ranks-per-node", 2], interval="5s", timeout=200)
case.compare_values("windows", (0, expected), case.get_job_result(job))
print("is_exhausted:", "Too many communicators" in job.stderr_path.read_text(errors="replace"))
case.exit_with_result()
