from compare_file_operations import (
    IS_CONTROL,
    compare_launchers,
    compare_lost_race,
    exit_with_result,
)

TRY_MKDIR = "if mkdir member 2> /dev/null; then echo created; else echo exists; fi > ../outside_mkdir"
if IS_CONTROL:
    compare_launchers("mkdir", "true", "0 mkdir member\nawait 1", [("stdout", TRY_MKDIR)])
else:
    compare_lost_race("mkdir", "0 mkdir member\nawait 1", TRY_MKDIR)
    compare_lost_race("open", "1 sh set -C; true > claim && echo job > winner\nawait 1", "set -C; true > claim")
exit_with_result()
