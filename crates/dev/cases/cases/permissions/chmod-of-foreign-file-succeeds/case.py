import os

from compare_file_operations import (
    IS_CONTROL,
    OTHER_USER_ID,
    SECOND_GROUP_ID,
    USER_ID,
    compare_launchers,
    exit_with_result,
    work_directory,
)

OPERATIONS = f"""
    0 chmod shared 0600
    0 chmod directory 0700
    0 utime shared 1000000000
    0 sh chgrp {SECOND_GROUP_ID} shared
    0 sh touch shared
    0 open 1 shared wa
    0 write 1 5 1
    0 fchmod 1 0640
    0 close 1
    await 1
    1 chmod shared 0600
    1 stat shared
    1 put new wc 0 5 2
    1 rename new shared
    1 chmod shared 0600
    await 2
    0 chmod shared 0640
"""
for run_name in "foreign.plain", "foreign.protected":
    source = work_directory / "inputs" / run_name
    (source / "directory").mkdir(parents=True)
    (source / "shared").write_text("header\n")
    for path, mode in (source, 0o777), (source / "directory", 0o777), (source / "shared", 0o666):
        os.chown(path, USER_ID if IS_CONTROL else OTHER_USER_ID, USER_ID)
        path.chmod(mode)
SETUP = f'mv {work_directory}/inputs/"$(basename "${{PWD%/tree/run}}")"/* .'
compare_launchers("foreign", SETUP, OPERATIONS, [("stdout", "true"), ("stdout", "true")])
exit_with_result()
