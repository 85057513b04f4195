import signal

from compile_and_compare import *

release_path, link_path = work_directory / "release", work_directory / "link.log"
log_path = create_directory("launch/respare-output") / "shared.log"
log_path.write_text("first line\n")
os.link(log_path, link_path)
job = start_job("launch", [compile_source(), release_path], failure_timeout="2s", timeout=70)
require_precondition(job.wait_for_saved_step(0), job.get_stderr_tail())
worker = job.get_live_nodes("worker")[0]
worker_pid = next(e["pid"] for e in job.read_events("node_started") if e["node"] == worker)
require_precondition(job.wait_until(lambda: link_path.stat().st_size > 1 << 20), "the long record is missing")
if not is_control:
    os.killpg(worker_pid, signal.SIGSTOP)
    job.wait_until(lambda: job.read_events("recovery_completed"))
    os.killpg(worker_pid, signal.SIGCONT)
    deadline = time.monotonic() + 20
    job.wait_until(lambda: log_path.samefile(link_path) or time.monotonic() > deadline)
release_path.touch()
compare_values("exit status", 0, get_job_result(job)[0])
compare_values("length of the other link", log_path.stat().st_size, link_path.stat().st_size)
compare_values("both names have one inode", True, log_path.samefile(link_path))
exit_with_result()
