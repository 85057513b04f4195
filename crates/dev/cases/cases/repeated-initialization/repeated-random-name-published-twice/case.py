import compile_and_compare as case

SCRIPT = 'name=$(mktemp result.XXXXXX); echo $name > started; "$1" 200 $name; echo $name > finished'
model = case.compile_source("../../common/argument_appender.c")
job = case.start_job("launch", ["bash", "-c", SCRIPT, "wrapper", model], rank_count=1, interval="1m", gate_steps=[150])
if not case.is_control:
    case.kill_first_worker(job, 0)
case.require_precondition(case.get_job_result(job)[0] == 0, "the job failed")
case.compare_values("result_count", 1, len(list(job.output_directory.glob("result.*"))))
case.exit_with_result()
