from compare_file_operations import (
    IS_CONTROL,
    compare_launchers,
    exit_with_result,
    run_job,
    work_directory,
)
from verdict import compare_values

SETUP = "echo old > restart; ln restart latest"
OPTIONS = ["--output-directory", "../../output"]
# The last operation restores the content, since only `mpiexec` changes the launch directory.
compare_launchers("links", SETUP, """
    1 sh true >> latest
    0 put restart wa 0 10 1
    0 stat latest
    await 1
    1 get latest
    0 truncate restart 4""", [("stdout", "true", "kill")], options=[] if IS_CONTROL else OPTIONS)
if not IS_CONTROL:
    lines, stderr = run_job(work_directory / "both", True, SETUP, "0 put restart wa 0 10 1\n0 put latest wa 0 10 2", [],
                            "never", OPTIONS, None)
    compare_values("writes to both names", ("exit status 2", True), (lines[0], 'its hard link "latest"' in stderr))
exit_with_result()
