import compile_and_compare as case

model = case.compile_source(mpi="openmpi5")
job = case.start_job("launch", [model], ["--ranks-per-node", 2], rank_count=4, failure_timeout="2s",
                     timeout=45, gate_steps=[450])
case.require_precondition(job.wait_until(lambda: "step 350\n" in job.stderr_path.read_text()),
                          "the model did not reach step 350")
if not case.is_control:
    job.kill_node(job.get_live_nodes("worker")[0])
case.compare_values("result", (0, "sum=6"), case.get_job_result(job))
case.exit_with_result()
