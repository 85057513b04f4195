from compile_and_compare import *

NAMES = {"append": ["series"], "process-id": ["settings"], "neither": []}
model = compile_source(uses_api=True)
# A new PID namespace starts with ids of two digits, which the job takes for indexes.
while (process := subprocess.Popen(["true"])).wait() == 0 and process.pid < 100:
    pass
for variant in select_variants("append process-id neither", "neither"):
    (create_directory(variant) / "series").write_text("step value\n")
    job = start_job(variant, [model, variant], ["--snapshot", "regions"], rank_count=1, gate_steps=[50])
    require_precondition(job.wait_for_saved_step(50), job.get_stderr_tail())
    status = job.wait_for_exit()
    lines = [line for line in job.stderr_path.read_text().splitlines() if "first failure" in line]
    compare_values(f"{variant}: status and warnings", (0, NAMES[variant]), (status, [line.split('"')[1].split(".")[0] for line in lines]))
exit_with_result()
