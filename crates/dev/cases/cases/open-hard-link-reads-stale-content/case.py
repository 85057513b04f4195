from compare_file_operations import (
    IS_CONTROL,
    exit_with_result,
    report_comparison,
    run_job,
    work_directory,
)

OPEN, WRITE = "1 open 0 link r", "0 put data wa 0 5 2"
OPERATIONS = "\n".join([
    "0 put data wc 0 5 1",
    "0 link data link",
    *([WRITE, OPEN] if IS_CONTROL else [OPEN, WRITE]),
    "1 read 0",
    "1 close 0",
    "1 unlink link",
])
arguments = ("true", OPERATIONS, [], "never", [], None)
expected, _ = run_job(work_directory / "plain", False, *arguments)
actual, stderr = run_job(work_directory / "protected", True, *arguments)
if actual[0] == "exit status 0" or "miss the write" not in stderr:
    report_comparison("read of the open link", expected, actual, stderr)
exit_with_result()
