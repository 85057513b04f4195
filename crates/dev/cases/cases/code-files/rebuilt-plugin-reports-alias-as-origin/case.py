import compile_and_compare as case

model = case.compile_source("../rebuilt-plugin-loses-origin/model.c", uses_api=True)
(case.work_directory / "forcing.txt").touch()
options = ["-shared", "-fPIC"]
case.compile_source("plugin.c", options=options, output_name="extension.so")
plugin = case.compile_source("plugin.c", options=options, output_name="plugin.so")
job = case.start_job("job", [model, plugin], ["--snapshot", "regions"], gate_steps=[200])
case.require_precondition(job.wait_for_saved_step(60), job.get_stderr_tail())
if not case.is_control:
    case.compile_source("plugin.c", options=["-g", *options], output_name="plugin.so")
case.kill_first_worker(job, 60)
case.compare_values("status and output", (0, "forcing=11"), case.get_job_result(job))
case.exit_with_result()
