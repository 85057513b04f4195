from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

START_WRITER = "exec 5>> ../../scratch/log; (wait_until test -e ../../append; echo other >&5; touch ../../appended) &"
actions = [("stdout", START_WRITER, *([] if IS_CONTROL else ["kill"])), ("stderr", "touch ../../append; wait_until test -e ../../appended")]
compare_launchers("locked", "mkdir ../../scratch; echo old > ../../scratch/log",
                  "0 open 0 ../../scratch/log +a\n0 flock 0 1\nawait 1\nawait 2\n0 get ../../scratch/log", actions,
                  options=["--parity", "1", "--spares", "1"])
exit_with_result()
