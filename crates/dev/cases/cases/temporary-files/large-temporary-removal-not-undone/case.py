import compile_and_compare as case

SCRIPT = 'if [ -e "$1" ]; then start=warm; rm "$1"; else start=cold; fi; "$2" 200; echo $start'
path = case.create_directory("scratch") / "restart"
with path.open("wb") as file:
    file.truncate((1 if case.is_control else 257) << 20)
model = case.compile_source("../../common/argument_appender.c")
job = case.start_job("launch", ["bash", "-c", SCRIPT, "wrapper", path, model], rank_count=1, gate_steps=[150])
case.kill_first_worker(job, 0)
status, text = case.get_job_result(job)
case.compare_values("start", (0, "warm"), (status, text[-4:]))
case.exit_with_result()
