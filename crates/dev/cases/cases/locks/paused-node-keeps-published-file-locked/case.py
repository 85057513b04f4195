import signal

from compile_and_compare import *
from harness import Job

launch_directory, start_path, end_path = create_directory("launch"), work_directory / "start", work_directory / "end"
(launch_directory / "history").touch()
options = ["--ranks", 1, "--parity", 1, "--spares", 2, "--checkpoint-interval", "10m", "--failure-timeout", "3s"]
job = Job(build_directory, launch_directory, options, [compile_source(), start_path, end_path], timeout=40,
                 is_in_place=True)
require_precondition(job.wait_until(lambda: job.read_events("epoch_saved")), job.get_stderr_tail())
start_path.touch()
require_precondition(job.wait_until(lambda: "history is locked" in job.stderr_path.read_text()), job.get_stderr_tail())
worker_pid = next(e["pid"] for e in job.read_events("node_started") if e["node"] == job.get_live_nodes("worker")[0])
os.killpg(worker_pid, signal.SIGKILL if is_control else signal.SIGSTOP)
is_locked_again = job.wait_until(lambda: job.stderr_path.read_text().count("history is locked") == 2)
end_path.touch()
compare_values("lock and exit status", (True, 0), (bool(is_locked_again), get_job_result(job)[0]))
exit_with_result()
