from compile_and_compare import *

# A wrapper with over 64 MiB has no image.
MONITOR_MEBIBYTES = {"imaged": 1, "unimaged": 80}
model = compile_source(uses_api=True)
for variant in select_variants("imaged unimaged", "imaged"):
    script = f'python3 "$1" {MONITOR_MEBIBYTES[variant]} & "$0" 2>&1; wait; echo end'
    job = start_job(variant, ["sh", "-c", script, model, case_directory / "monitor.py"], ["--snapshot", "regions"], rank_count=1)
    status, stdout = get_job_result(job)
    require_precondition(len(job.read_events("epoch_saved")) > 1, f"{variant} has saved no restart: {job.get_stderr_tail()}")
    expected = {"end", *(f"step {step}" for step in range(100)), *(f"monitor {index + 1}" for index in range(150))}
    lines = set(stdout.splitlines())
    compare_values(f"{variant}: status, missing lines, other lines", (0, [], []),
                   (status, sorted(expected - lines), sorted(lines - expected)))
exit_with_result()
