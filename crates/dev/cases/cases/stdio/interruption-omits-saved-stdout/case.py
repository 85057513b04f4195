"""An interrupted job publishes its last saved epoch, including that epoch's stdout."""
import signal

from compile_and_compare import *

job = start_job("interruption", [compile_source()], interval="1s")
require_precondition(job.wait_for_saved_step(22), job.get_stderr_tail())
if is_control:
    require_precondition(job.wait_until(job.stdout_path.read_text), job.get_stderr_tail())
job.process.send_signal(signal.SIGINT)
status, stdout = get_job_result(job)
compare_values("files", 600, len(list(job.output_directory.glob("result-*"))))
compare_values("stdout", (130, "results written"), (status, stdout))
log_path = job.output_directory / "stdout" / "rank-0.log"
compare_values("log", "results written\n", log_path.read_text() if log_path.exists() else "")
exit_with_result()
