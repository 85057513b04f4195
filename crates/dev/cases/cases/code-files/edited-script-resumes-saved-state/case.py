from compile_and_compare import *

script_path = work_directory / "wrapper.sh"


def replace_script(forcing):
    new_path = script_path.with_suffix(".new")
    new_path.write_text(f'FORCING={forcing} exec "$@"\n')
    new_path.replace(script_path)


replace_script(1)
job = start_job("launch", ["bash", script_path, compile_source(uses_api=True)], ["--snapshot", "regions"], gate_steps=[300])
require_precondition(job.wait_for_saved_step(20), job.get_stderr_tail())
replace_script(2)
if not is_control:
    kill_first_worker(job, 20)
    require_precondition(job.wait_until(lambda: job.read_events("recovery_started")), "no recovery started")
result = get_job_result(job)
if not is_control and result[0] in (2, 3) and script_path.name in job.stderr_path.read_text():
    print("RIGHT: the replaced file is reported")
else:
    compare_values("forcing", (0, "first_forcing=1 last_forcing=1"), result)
exit_with_result()
