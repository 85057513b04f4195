import fcntl

import compile_and_compare as case

SCRIPT = """: > "$3/result"
: > "$4"
(until flock -w 0.2 9; do echo retry >> "$4"; done) 9< "$1" &
(flock 9; echo line >> "$3/result"; echo line >> log) 9< "$1" &
"$2" 300; echo program ended >&2; wait; cat "$3/result" > summary"""
lock_path = case.create_directory("unprotected") / "lock"
lock_path.touch()
model = case.compile_source("../../common/argument_appender.c")
scratch_directory = case.create_directory("scratch")
retry_path = "/dev/null" if case.is_control else scratch_directory / "retries"
command = ["bash", "-c", SCRIPT, "wrapper", lock_path, model, scratch_directory, retry_path]
job = case.start_job("launch", command, ["--unprotected-directory", lock_path.parent], rank_count=1, gate_steps=[200])
case.require_precondition(job.wait_until((job.output_directory / "log").exists), "log is missing")
with lock_path.open() as file:
    fcntl.flock(file, fcntl.LOCK_EX)
    case.kill_first_worker(job, 60)
    has_ended = job.wait_until(lambda: "1] program ended" in job.stderr_path.read_text())
    case.require_precondition(has_ended, "the restored program did not end")
case.require_precondition(case.get_job_result(job)[0] == 0, "the job failed")
for name in ("log", "summary"):
    case.compare_values(name, "line\n", (job.output_directory / name).read_text())
case.exit_with_result()
