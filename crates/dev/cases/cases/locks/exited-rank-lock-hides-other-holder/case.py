from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

OPERATIONS = "0 open 1 lock +\n0 flock 1 1\n1 open 1 lock +\n1 flock 1 1\nawait 1"
UNLOCK = "\n0 flock 1 8\n1 flock 1 8" if IS_CONTROL else ""
HOLD_SHARED_LOCK = """(flock -s 9; touch ../locked; wait_until test ! -e lock) 9< lock &> /dev/null &
    wait_until test -e ../locked"""
WRAPPER = '"$@"; (if flock -n 9; then echo "9: exclusive lock granted"; rm -f cache; fi) 9>> lock'
compare_launchers("shared", "touch lock; seq 3 > cache", OPERATIONS + UNLOCK,
                  actions=[("stdout", HOLD_SHARED_LOCK)], wrapper=WRAPPER)
exit_with_result()
