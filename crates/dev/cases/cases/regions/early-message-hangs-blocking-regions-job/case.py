import signal

from compile_and_compare import *

options = ["--snapshot", "regions", "--ranks-per-node", 1, "--checkpoint-mode", "background" if is_control else "blocking"]
job = start_job("job", [compile_source(uses_api=True)], options, failure_timeout="1s", timeout=60)
job.wait_until(lambda: any("deadline" in str(event) for event in job.read_events("epoch_aborted")))
print(job.read_events("epoch_aborted"), job.get_stderr_tail())
compare_values("the error names the message", True, "is in flight across" in job.stderr_path.read_text())
job.process.send_signal(signal.SIGINT)
job.wait_for_exit()
exit_with_result()
