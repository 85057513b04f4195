from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

TRY_LOCK = "if flock -n lock true; then echo acquired; else echo blocked; fi > ../outside_lock"
compare_launchers("new_file", "touch lock; sleep 0.1" if IS_CONTROL else "true",
                  "wait 100\n0 open 0 lock wc\n0 flock 0 6\nawait 1\n0 close 0", [("stderr", TRY_LOCK)], interval="never")
exit_with_result()
