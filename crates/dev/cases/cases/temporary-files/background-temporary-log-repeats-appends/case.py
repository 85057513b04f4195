import fcntl

import compile_and_compare as case

SCRIPT = """temporary=$(mktemp -p "$3")
(flock 9 && echo line >> "$temporary" && echo line >> log) 9< "$1" &
"$2" 400; echo program ended >&2; wait; cat "$temporary" > summary"""
lock_path = case.create_directory("unprotected") / "lock"
lock_path.touch()
model = case.compile_source("../../common/argument_appender.c")
command = ["bash", "-c", SCRIPT, "wrapper", lock_path, model, case.create_directory("scratch")]
options = ["--unprotected-directory", lock_path.parent]
with lock_path.open() as file:
    fcntl.flock(file, fcntl.LOCK_EX)
    job = case.start_job("launch", command, options, rank_count=1, gate_steps=[300])
    case.require_precondition(job.wait_for_saved_step(10), "no epoch was saved")
case.require_precondition(job.wait_until((job.output_directory / "log").exists), "log is missing")
if not case.is_control:
    with lock_path.open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        case.kill_first_worker(job, 30)
        has_ended = job.wait_until(lambda: "1] program ended" in job.stderr_path.read_text())
        case.require_precondition(has_ended, "the restored program did not end")
case.require_precondition(case.get_job_result(job)[0] == 0, "the job failed")
for name in ("log", "summary"):
    case.compare_values(name, "line\n", (job.output_directory / name).read_text())
case.exit_with_result()
