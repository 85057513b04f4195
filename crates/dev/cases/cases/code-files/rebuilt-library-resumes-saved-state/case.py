from compile_and_compare import *

library_path = work_directory / "libforcing.so"
first_library, second_library = (
    compile_source("forcing.c", options=["-shared", "-fPIC", f"-DFORCING={forcing}"], output_name=f"forcing.{forcing}")
    for forcing in (1, 2))
first_library.replace(library_path)
job = start_job("launch", [compile_source(options=[library_path], uses_api=True)], ["--snapshot", "regions"],
                gate_steps=[300])
require_precondition(job.wait_for_saved_step(20), job.get_stderr_tail())
second_library.replace(library_path)
if not is_control:
    kill_first_worker(job, 20)
    require_precondition(job.wait_until(lambda: job.read_events("recovery_started")), "no recovery started")
result = get_job_result(job)
if not is_control and result[0] in (2, 3) and library_path.name in job.stderr_path.read_text():
    print("RIGHT: the replaced file is reported")
else:
    compare_values("forcing", (0, "first_forcing=1 last_forcing=1"), result)
exit_with_result()
