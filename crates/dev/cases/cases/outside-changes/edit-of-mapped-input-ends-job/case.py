from compile_and_compare import *

input_path, release_path = create_directory("launch") / "input", work_directory / "release"
input_path.write_text("old")
job = start_job("launch", [compile_source("../mapping-misses-user-edit/model.c"), "read" if is_control else "update", release_path], rank_count=1, interval="1m")
require_precondition(job.wait_until(lambda: "mapped" in job.stderr_path.read_text()), job.get_stderr_tail())
with input_path.open("r+") as file:
    file.write("newer")
release_path.touch()
compare_values("mapping", (0, "new"), get_job_result(job))
exit_with_result()
