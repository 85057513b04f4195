import compile_and_compare as case

case.create_directory("job")
model = case.compile_source(output_name="job/model")
model.chmod(0o755 if case.is_control else 0o644)
job = case.start_job("job", ["bash", "-ec", "chmod +x model; exec ./model"], gate_steps=[150])
is_published = job.wait_until(lambda: case.is_control or (job.output_directory / "model").exists())
case.require_precondition(is_published, job.get_stderr_tail())
case.kill_first_worker(job, 10)
case.compare_values("chmod", (0, "done"), case.get_job_result(job))
case.exit_with_result()
