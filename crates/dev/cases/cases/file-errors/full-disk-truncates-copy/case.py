from compile_and_compare import *

INPUT_BYTES = 4 << 20
model = compile_source()
for variant in select_variants("copy_file_range sendfile pwritev2 syscall"):
    directory = create_directory(variant)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32M", "tmpfs", directory], check=True)
    (directory / "input").write_bytes(b"x" * INPUT_BYTES)
    (directory / "filler").write_bytes(bytes(0 if is_control else 26 << 20))
    job = start_job(variant, [model, variant, "input"], rank_count=1, interval="1m")
    require_precondition(job.wait_until(lambda: job.read_events("recovery_started") or "copied" in job.stderr_path.read_text()),
                         job.get_stderr_tail())
    (directory / "filler").unlink()
    status, _ = get_job_result(job)
    require_precondition(status == 0, f"{status=}")
    compare_values(variant, INPUT_BYTES, (job.output_directory / "result").stat().st_size)
exit_with_result()
