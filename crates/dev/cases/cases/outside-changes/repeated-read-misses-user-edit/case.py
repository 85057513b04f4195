from compile_and_compare import *

EDIT_COUNT = 10
steering_path = create_directory("launch") / "steering.txt"
steering_path.write_text("0\n")
release_path = work_directory / "release"
release_path.touch()
job = start_job("launch", [compile_source(), "reopen" if is_control else "reuse", release_path, EDIT_COUNT],
                rank_count=1, interval="never")
for version in range(1, EDIT_COUNT + 1):
    require_precondition(job.wait_until(lambda: f"await {version}\n" in job.stderr_path.read_text()), job.get_stderr_tail())
    # Each version has another length, so that the edit is detectable within one tick of the file system's clock.
    steering_path.write_text(f"{version}{' ' * version}\n")
    os.truncate(release_path, version)
compare_values("reads", (0, "has_stale_read=0"), get_job_result(job))
exit_with_result()
