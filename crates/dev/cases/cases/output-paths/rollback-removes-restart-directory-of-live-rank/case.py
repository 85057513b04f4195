"""A rank's restart files must exist until it completes the checkpoint or is killed."""
from compile_and_compare import (
    compare_values,
    compile_source,
    create_directory,
    exit_with_result,
    get_job_result,
    is_control,
    require_precondition,
    start_job,
)


def count_stderr_matches(text):
    return job.stderr_path.read_text(errors="replace").count(text)


flag_directory = create_directory("flags")
job = start_job("files", [compile_source(uses_api=True), flag_directory / "finish"],
                ["--snapshot", "regions", "--unprotected-directory", flag_directory], timeout=90)
require_precondition(job.wait_until(lambda: count_stderr_matches("restart files created") == 2), job.get_stderr_tail())
if not is_control:
    job.kill_node(job.get_live_nodes("worker")[-1])
    job.wait_until(lambda: job.read_events("recovery_completed"))
(flag_directory / "finish").touch()
status, _ = get_job_result(job)
compare_values("exit status and ENOENT count", (0, 0), (status, count_stderr_matches("errno: No such file")))
exit_with_result()
