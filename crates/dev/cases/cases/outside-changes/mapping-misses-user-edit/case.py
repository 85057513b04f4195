from compile_and_compare import *

input_path, release_path = create_directory("launch") / "input", work_directory / "release"
input_path.write_text("old")
job = start_job("launch", [compile_source(), "read" if is_control else "update", release_path], rank_count=1, interval="1m")
require_precondition(job.wait_until(lambda: "mapped" in job.stderr_path.read_text()), job.get_stderr_tail())
with input_path.open("r+") as file:
    file.write("newer")
release_path.touch()
result = get_job_result(job)
has_message = 'another process has changed "input"' in job.stderr_path.read_text()
compare_values("mapping", ((0, "new"), not is_control), (result, has_message))

input_path, release_path = create_directory("append") / "input", work_directory / "append-release"
input_path.write_text("old")
job = start_job("append", [compile_source(), "update", release_path], rank_count=1, interval="never")
require_precondition(job.wait_until(lambda: "mapped" in job.stderr_path.read_text()), job.get_stderr_tail())
with input_path.open("a") as file:
    file.write("er")
release_path.touch()
compare_values("append", (0, "old"), get_job_result(job))
exit_with_result()
