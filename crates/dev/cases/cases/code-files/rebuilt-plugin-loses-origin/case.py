import compile_and_compare as case

model = case.compile_source(uses_api=True)
(case.work_directory / "forcing.txt").write_text("7\n")
case.compile_source("plugin.c", options=["-shared", "-fPIC"], output_name="libdependency.so")


def run_variant(variant):
    options = ["-shared", "-fPIC", "-Wl,-rpath,$ORIGIN", f"-L{case.work_directory}"]
    options += ["-Wl,--no-as-needed", "-ldependency"] if variant == "dependency" else []
    plugin = case.compile_source("plugin.c", options=options, output_name="plugin.so")
    job = case.start_job(variant, [model, plugin], ["--snapshot", "regions"], gate_steps=[200])
    case.require_precondition(job.wait_for_saved_step(60), job.get_stderr_tail())
    if not case.is_control:
        case.compile_source("plugin.c", options=["-g", *options], output_name="plugin.so")
    case.kill_first_worker(job, 60)
    case.compare_values(variant, (0, "forcing=7"), case.get_job_result(job))


for name in case.select_variants("dependency data"):
    run_variant(name)
case.exit_with_result()
