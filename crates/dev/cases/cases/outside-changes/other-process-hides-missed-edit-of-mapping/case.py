from compile_and_compare import *

program = compile_source()
for name, interval in ("start", "never"), ("epoch", "2s"):
    input_path = create_directory(name) / "input"
    input_path.write_text("old")
    job = start_job(name, [program, "none" if is_control else "read"], interval=interval, gate_steps=[1])
    require_precondition(job.wait_until(lambda: "mapped" in job.stderr_path.read_text()), job.get_stderr_tail())
    if name == "epoch":
        epoch_count = len(job.read_events("epoch_saved")) + 1
        require_precondition(job.wait_until(lambda: len(job.read_events("epoch_saved")) >= epoch_count), job.get_stderr_tail())
    with input_path.open("r+") as file:
        file.write("newer")
    job.open_gates()
    compare_values(name, (0, "new"), get_job_result(job))
exit_with_result()
