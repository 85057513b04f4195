import os
import signal
import sys
import time

from compile_and_compare import (
    compare_values,
    compile_source,
    create_directory,
    get_job_result,
    is_control,
    mismatch_labels,
    require_precondition,
    start_job,
    work_directory,
)


def run_variant(model, variant):
    release_path = work_directory / f"release-{variant}"
    directory = create_directory(f"{variant}/respare-output")
    (directory / "restart").write_text("old\n")
    os.link(directory / "restart", directory / "latest")
    descriptor = os.open(directory / "restart", os.O_PATH)
    job = start_job(variant, [model, variant, release_path], failure_timeout="2s", timeout=60)
    require_precondition(job.wait_for_saved_step(0), job.get_stderr_tail())
    worker = job.get_live_nodes("worker")[0]
    worker_pid = next(e["pid"] for e in job.read_events("node_started") if e["node"] == worker)
    while os.fstat(descriptor).st_size < 1 << 20 and time.monotonic() < job.deadline:
        if any(event["step"] > 100 for event in job.read_events("epoch_saved")):
            break
        time.sleep(0.0005)
    if not is_control:
        os.killpg(worker_pid, signal.SIGSTOP)
        job.wait_until(lambda: job.read_events("recovery_completed"))
        os.killpg(worker_pid, signal.SIGCONT)
    job.wait_for_saved_step(200)
    release_path.touch()
    status, stdout = get_job_result(job)
    compare_values(f"{variant}: exit status", 0, status)
    if status == 0:
        for name in ("restart", "latest"):
            compare_values(f"length of {name}", int(stdout), (directory / name).stat().st_size)


run_variant(compile_source(), "append")
if mismatch_labels:
    sys.exit("the pause has split the hard links")
