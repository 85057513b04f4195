"""Every hang follows newly saved steps, so the job must roll back each time and succeed."""
from compile_and_compare import *

markers = create_directory("markers")
command = [compile_source(mpi="mpich", uses_api=True), markers, 2 if is_control else 3]
options = ["--step-timeout", "2s", "--unprotected-directory", markers]
job = start_job("job", command, options, timeout=80)
status, _ = get_job_result(job)
names = ("epoch_saved", "recovery_started")
history = [event["step"] if event["event"] == names[0] else "rollback"
           for event in job.read_events() if event["event"] in names]
print("saved steps and rollbacks:", *history)
require_precondition(status == 0 or "times in a row" in job.get_stderr_tail(), f"{status=}")
compare_values("status after hangs with saved steps in between", 0, status)
exit_with_result()
