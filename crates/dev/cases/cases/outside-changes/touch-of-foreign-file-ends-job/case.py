import os

from compare_file_operations import (
    IS_CONTROL,
    OTHER_USER_ID,
    USER_ID,
    compare_launchers,
    exit_with_result,
    work_directory,
)

OPERATIONS = """
    0 open 1 shared wa
    0 sh touch shared
    await 1
    0 write 1 5 1
"""
for run_name in "touch.plain", "touch.protected":
    path = work_directory / f"{run_name}.input"
    path.write_text("header\n")
    os.chown(path, USER_ID if IS_CONTROL else OTHER_USER_ID, USER_ID)
    path.chmod(0o666)
compare_launchers("touch", 'mv "${PWD%/tree/run}.input" shared', OPERATIONS, [("stdout", "true")])
exit_with_result()
