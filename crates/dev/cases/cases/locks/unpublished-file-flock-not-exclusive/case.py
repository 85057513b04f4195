from compare_file_operations import (
    IS_CONTROL,
    compare_launchers,
    compare_lost_race,
    exit_with_result,
)

OPERATIONS = "wait 100\n0 open 0 lock wc\n0 flock 0 6\nawait 1\n0 close 0"
TRY_LOCK = "if flock -n lock true; then echo acquired; else echo blocked; fi > ../outside_lock"
HOLD_LOCK = "exec 9> lock; flock -n 9; tail -f /dev/null --pid $PPID > /dev/null 2>&1 &"
if IS_CONTROL:
    compare_launchers("old_file", "touch lock; sleep 0.1", OPERATIONS, [("stderr", TRY_LOCK)], interval="never")
else:
    compare_lost_race("new_file", OPERATIONS, HOLD_LOCK)
exit_with_result()
