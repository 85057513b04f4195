import fcntl

from compile_and_compare import *

SCRIPT = '(flock 9 && echo line >> log) 9< "$1" & "$2" 400; wait'
lock_path = create_directory("unprotected") / "lock"
lock_path.touch()
job = start_job("launch", ["bash", "-c", SCRIPT, "wrapper", lock_path, compile_source("../../common/argument_appender.c")],
                ["--unprotected-directory", lock_path.parent], rank_count=1, gate_steps=[200])
log_path = job.output_directory / "log"
require_precondition(job.wait_until(log_path.exists), f"log was not published: {job.get_stderr_tail()}")
if not is_control:
    with lock_path.open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        kill_first_worker(job, 30)
        require_precondition(job.wait_until(lambda: job.read_events("recovery_started")), "no recovery started")
        # The timeout lets a restore that waits for the background process proceed.
        release_time = time.monotonic() + 10
        restored_step = job.read_events("recovery_started")[0]["step"]
        job.wait_until(lambda: job.read_events("epoch_saved")[-1]["step"] > restored_step or time.monotonic() > release_time)
status = get_job_result(job)[0]
line_count = len(log_path.read_text().splitlines())
compare_values("log", "status=0 line_count=1", f"{status=} {line_count=}")
exit_with_result()
