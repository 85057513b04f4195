import signal

from compile_and_compare import *


def run_variant(model, variant):
    job = start_job(variant, [model], failure_timeout="2s", timeout=70, gate_steps=[200])
    log_path = job.output_directory / "shared.log"
    require_precondition(job.wait_until(log_path.exists), job.get_stderr_tail())
    worker_pid = next(e["pid"] for e in job.read_events("node_started") if e["node"] == job.get_live_nodes("worker")[0])
    descriptor = os.open(log_path, os.O_WRONLY | os.O_APPEND)
    require_precondition(job.wait_for_saved_step(40), job.get_stderr_tail())
    require_precondition(os.fstat(descriptor).st_ino == log_path.stat().st_ino, "shared.log was replaced before the pause")
    require_precondition(job.wait_until(lambda: os.fstat(descriptor).st_size > 1 << 20), "the record of step 100 is missing")
    if not is_control:
        os.killpg(worker_pid, signal.SIGSTOP)
        job.wait_until(lambda: job.read_events("recovery_completed"))
        # With the variant `paused`, the node does not return before the job has ended.
        if variant == "returned":
            os.killpg(worker_pid, signal.SIGCONT)
    compare_values("exit status", 0, get_job_result(job)[0])
    os.write(descriptor, b"line of the other process\n")
    compare_values("shared.log ends with the other process's line", True, log_path.read_bytes().endswith(b"other process\n"))


model_path = compile_source()
for name in select_variants("returned paused"):
    run_variant(model_path, name)
exit_with_result()
