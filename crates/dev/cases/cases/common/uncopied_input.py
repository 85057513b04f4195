"""Runs a wrapper that reads more small files than the first cut copies."""
import compile_and_compare as case

VALUE_OFFSET = 128 << 10
SCRIPT = f'cat copied* > /dev/null; value=$(tail -c +{VALUE_OFFSET + 1} uncopied | head -c 1); "$1" 200; echo $value'
model = case.compile_source("../common/argument_printer.c", uses_api=True)


def run_with_change(name, value, appended_bytes, snapshot="image"):
    """Writes `value` over the input's b"1", appends `appended_bytes`, and kills the worker unless CONTROL is set.

    Returns the exit status, and the value that the wrapper prints or whether the error names the file."""
    directory = case.create_directory(name)
    for index in range(256):
        (directory / f"copied{index}").touch()
    (directory / "uncopied").write_text("1" * 2 * VALUE_OFFSET)
    job = case.start_job(name, ["bash", "-c", SCRIPT, "wrapper", model], ["--snapshot", snapshot],
                         rank_count=1, interval="50ms", gate_steps=[150])
    has_epochs = job.wait_until(lambda: len(job.read_events("epoch_saved")) > 1)
    case.require_precondition(has_epochs, job.get_stderr_tail())
    with (directory / "uncopied").open("r+b") as file:
        file.seek(VALUE_OFFSET)
        file.write(value)
        file.seek(2 * VALUE_OFFSET)
        file.write(appended_bytes)
    if not case.is_control:
        job.kill_node(job.get_live_nodes("worker")[0])
    status, text = case.get_job_result(job)
    case.require_precondition(case.is_control or job.read_events("recovery_started"), "no recovery started")
    return status, text[-1:] if status == 0 else '"uncopied" has changed' in job.stderr_path.read_text()
