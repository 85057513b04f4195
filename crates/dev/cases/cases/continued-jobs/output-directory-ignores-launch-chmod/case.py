from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result, work_directory
from verdict import compare_values

OPERATIONS = "0 chmod . 0700\n0 stat .\nawait 1\n1 stat .\n0 chmod . 0751"
compare_launchers("mode", "chmod 751 .; mkdir -m 750 ../../output", OPERATIONS, [("stdout", "true", "kill")],
                  options=[] if IS_CONTROL else ["--output-directory", "../../output"])
compare_values("output directory", 0o750, (work_directory / "mode.protected/output").stat().st_mode & 0o777)
exit_with_result()
