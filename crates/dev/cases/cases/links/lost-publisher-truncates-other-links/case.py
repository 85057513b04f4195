import contextlib
import os
import signal
import time

from compile_and_compare import (
    compare_values,
    compile_source,
    create_directory,
    exit_with_result,
    get_job_result,
    is_control,
    require_precondition,
    select_variants,
    start_job,
    work_directory,
)


def run_variant(model, mode):
    release_path = work_directory / f"release-{mode}"
    directory = create_directory(f"{mode}/respare-output/archive")
    paths = [directory.parent / "restart", directory / "latest", work_directory / f"outside-{mode}"]
    paths[0].write_text("old\n")
    for path in paths[1:]:
        os.link(paths[0], path)
    job = start_job(mode, [model, mode, release_path], failure_timeout="2s", timeout=60)
    require_precondition(job.wait_for_saved_step(0), job.get_stderr_tail())
    worker = job.get_live_nodes("worker")[0]
    worker_pid = next(e["pid"] for e in job.read_events("node_started") if e["node"] == worker)
    while paths[0].stat().st_size < 1 << 20 and time.monotonic() < job.deadline:
        time.sleep(0.0005)
    if not is_control:
        os.killpg(worker_pid, signal.SIGSTOP)
        job.wait_until(lambda: job.read_events("recovery_completed"))
    release_path.touch()
    job.wait_until(lambda: job.read_events("job_finished"))
    with contextlib.suppress(ProcessLookupError):
        os.killpg(worker_pid, signal.SIGCONT)
    compare_values(f"{mode}: exit status", 0, get_job_result(job)[0])
    expected_content = (b"old\n" + bytes(64 << 20) if mode == "a" else b"") + b"last\n"
    for path in paths:
        is_complete = path.read_bytes() == expected_content
        compare_values(f"{mode}: {path.name} is complete", True, is_complete)
    compare_values(f"{mode}: latest is a link to restart", True, paths[0].samefile(paths[1]))


model_path = compile_source()
for name in select_variants("a w"):
    run_variant(model_path, name)
exit_with_result()
