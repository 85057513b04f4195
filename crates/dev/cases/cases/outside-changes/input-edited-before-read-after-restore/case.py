from compile_and_compare import *

model = compile_source(uses_api=True)
for name in ("edit", "edit-plain"):
    (create_directory(name) / "parameter.txt").write_text("0.99\n")
expected = run_mpiexec("edit", [model, "edit"], environment={"STEP_MICROSECONDS": "0"})
job = start_job("edit", [model, "edit"], ["--snapshot", "regions"], gate_steps=[200])
require_precondition(job.wait_for_saved_step(20), job.get_stderr_tail())
(job.launch_directory / "parameter.txt").write_text("0.98\n")
kill_first_worker(job, 100)
compare_values("edit", (0, expected), get_job_result(job))
exit_with_result()
