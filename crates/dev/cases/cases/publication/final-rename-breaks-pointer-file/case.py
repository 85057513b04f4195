import tempfile

import compile_and_compare as case

SCRIPT = """directory=$(mktemp -d run.XXXXXX); { seq $2; echo $directory; } > $1
$0 200 $directory/out; echo results in $directory"""
model = case.compile_source("../../common/argument_appender.c")
outside_directory = tempfile.TemporaryDirectory(dir=case.build_directory)
for variant, path, line_count in [("outside", f"{outside_directory.name}/latest", "0"),
                                  ("temporary", case.create_directory("pointers") / "latest", "0"),
                                  ("long", "log", "300000")]:
    job = case.start_job(variant, ["bash", "-c", SCRIPT, model, path, line_count], rank_count=1, gate_steps=[150])
    if not case.is_control:
        case.kill_first_worker(job, 60)
    case.require_precondition(case.get_job_result(job)[0] == 0, job.get_stderr_tail())
    name = (job.output_directory / path).read_text().split()[-1]
    case.compare_values(variant, True, (job.output_directory / name / "out").exists())
case.exit_with_result()
