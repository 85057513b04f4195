import compile_and_compare as case

SCRIPT = """directory=$(mktemp -d run$RESPARE_RANK.XXXXXX); mkdir -p links
ln -s ../$directory links/latest.$RESPARE_RANK; $0 200 $directory/out; echo results in $directory"""
model = case.compile_source("../../common/argument_appender.c")
job = case.start_job("launch", ["bash", "-c", SCRIPT, model], gate_steps=[150])
if not case.is_control:
    case.kill_first_worker(job, 60)
case.require_precondition(case.get_job_result(job)[0] == 0, "the job failed")
links = sorted((job.output_directory / "links").iterdir())
states = ["valid" if (link / "out").exists() else "DANGLING LINK" for link in links]
case.compare_values("links", ["valid"] * 2, states)
case.exit_with_result()
