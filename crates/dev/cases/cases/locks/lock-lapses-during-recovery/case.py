from compare_file_operations import (
    IS_CONTROL,
    compare_launchers,
    exit_with_result,
    run_job,
    work_directory,
)
from verdict import compare_values

OPERATIONS = "{0} open 0 lock wa\n{0} flock 0 6\nawait 1\nawait 2\n{0} close 0\nawait 3"
START_WAITER = ("(touch ../waiting; flock -w 20 9 && touch ../acquired && exec tail -f /dev/null --pid $PPID)"
                " 9< lock > /dev/null 2>&1 & wait_until test -e ../waiting")
first_action = ("stdout", START_WAITER)
actions = [
    first_action if IS_CONTROL else (*first_action, "kill"),
    ("stdout", "test ! -e ../acquired || touch ../acquired-too-early"),
    ("stdout", "wait_until test -e ../acquired"),
]
compare_launchers("surviving holder", "touch lock", OPERATIONS.format(0), actions)
compare_launchers("shared lock", "touch lock", OPERATIONS.replace("lock wa", "lock +").replace("0 6", "0 5").format(0), actions)
LOCK_RANGE = "python3 -c 'import fcntl; fcntl.lockf(9, fcntl.LOCK_EX, 1, 5)'"
range_actions = [("stdout", START_WAITER.replace("flock -w 20 9", LOCK_RANGE).replace("9<", "9<>"), *actions[0][2:]), *actions[1:]]
compare_launchers("record lock", "touch lock", OPERATIONS.replace("flock 0 6", "lockrange 0 4 4").format(0), range_actions)
if not IS_CONTROL:
    lines, stderr = run_job(work_directory / "killed", True, "touch lock", OPERATIONS.format(1), actions[:1], "100ms", (), None)
    compare_values("killed holder", ("exit status 1", True, False),
                   (lines[0], 'another process has locked "lock"' in stderr, "await 2" in stderr))
exit_with_result()
