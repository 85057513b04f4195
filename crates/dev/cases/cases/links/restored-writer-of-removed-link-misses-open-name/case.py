from compare_file_operations import (
    IS_CONTROL,
    exit_with_result,
    report_comparison,
    run_job,
    work_directory,
)

OPERATIONS = """
    0 put data wc 0 5 1
    0 link data link
    0 open 0 data r
    0 open 1 link wa
    0 unlink link
    await 1
    0 write 1 5 2
"""
arguments = ("true", OPERATIONS, [("stdout", "true", *([] if IS_CONTROL else ["kill"]))], "100ms", [], None)
expected, _ = run_job(work_directory / "plain", False, *arguments)
actual, stderr = run_job(work_directory / "protected", True, *arguments)
if actual[0] == "exit status 0" or "miss the write" not in stderr:
    report_comparison("write", expected, actual, stderr)
exit_with_result()
