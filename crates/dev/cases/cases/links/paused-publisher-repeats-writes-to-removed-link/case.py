import contextlib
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
    select_variants,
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
    # A build that does not publish the removed file is paused after step 100.
    while os.fstat(descriptor).st_size < 1 << 20 and time.monotonic() < job.deadline:
        if any(event["step"] > 100 for event in job.read_events("epoch_saved")):
            break
        time.sleep(0.0005)
    if not is_control:
        os.killpg(worker_pid, signal.SIGSTOP)
        job.wait_until(lambda: job.read_events("recovery_completed"))
        with contextlib.suppress(ProcessLookupError):
            os.killpg(worker_pid, signal.SIGCONT)
    job.wait_for_saved_step(200)
    release_path.touch()
    status, stdout = get_job_result(job)
    compare_values(f"{variant}: exit status", 0, status)
    if status == 0:
        expected_length, length = map(int, stdout.split())
        compare_values(f"{variant}: length of the open file", expected_length, length)
        if variant == "one":
            length = (directory / "latest").stat().st_size
            compare_values("one: length of the other link", expected_length, length)


model_path = compile_source()
for name in select_variants("both one"):
    run_variant(model_path, name)
if mismatch_labels:
    sys.exit("the removed file has repeated or lost records")
