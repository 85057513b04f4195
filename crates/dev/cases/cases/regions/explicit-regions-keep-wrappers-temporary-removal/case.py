from compile_and_compare import *

SCRIPT = 'if [ -e "$1" ]; then start=warm; rm "$1"; else start=cold; fi; "$2" finished; echo $start'
path = create_directory("scratch") / "restart"
path.write_text("state")
model = compile_source("../../common/argument_printer.c", uses_api=True)
job = start_job("launch", ["bash", "-c", SCRIPT, "wrapper", path, model], ["--snapshot", "regions"], rank_count=1, gate_steps=[150])
if not is_control:
    kill_first_worker(job, 20)
status, stdout = get_job_result(job)
if status != 2 or str(path) not in job.stderr_path.read_text():
    compare_values("start", (0, "finished\nwarm"), (status, stdout))
exit_with_result()
