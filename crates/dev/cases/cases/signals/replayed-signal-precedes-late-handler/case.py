import signal

from compile_and_compare import *

flag_path = create_directory("flags") / "continue"
job = start_job("job", [compile_source(), flag_path], ["--unprotected-directory", flag_path.parent], failure_timeout="2s")
require_precondition(job.wait_for_saved_step(0), job.get_stderr_tail())
require_precondition(job.wait_until(lambda: job.stderr_path.read_text().count("is installed") == 2), job.get_stderr_tail())
job.process.send_signal(signal.SIGUSR2)
require_precondition(job.wait_until(lambda: job.stderr_path.read_text().count("is handled") == 2), job.get_stderr_tail())
compare_values("epochs aborted before the signal's delivery", 0, len(job.read_events("epoch_aborted")))
if not is_control:
    job.kill_node(job.get_live_nodes("worker")[0])
    require_precondition(job.wait_until(lambda: job.read_events("recovery_started")), job.get_stderr_tail())
flag_path.touch()
compare_values("replayed signal", (0, "signal_count=1"), get_job_result(job))
exit_with_result()
