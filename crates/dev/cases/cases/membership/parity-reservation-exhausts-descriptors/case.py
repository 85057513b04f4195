"""A job with more restart files per node than RLIMIT_NOFILE must keep its parity node and its spares."""
import resource
import signal

from compile_and_compare import *

DESCRIPTOR_LIMIT = 1024

model, flag_directory = compile_source(uses_api=True), create_directory("flags")
resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
file_count, file_bytes = (10, 150 << 16) if is_control else (1500, 1 << 16)
job = start_job("files", [model, file_count - 1, file_bytes, file_bytes, flag_directory / "finish"],
                ["--snapshot", "regions", "--unprotected-directory", flag_directory], interval="3s", timeout=150)
require_precondition(job.wait_for_saved_step(0), job.get_stderr_tail())
job.wait_until(lambda: len(job.read_events("epoch_saved")) >= 3 or job.read_events("node_fenced"))
compare_values("fenced nodes without a fault", [], [event["reason"] for event in job.read_events("node_fenced")])
job.process.send_signal(signal.SIGINT)
job.wait_for_exit()
exit_with_result()
