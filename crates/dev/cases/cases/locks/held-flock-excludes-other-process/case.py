from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

TRY_LOCK = "true" if IS_CONTROL else "if flock -n lock true; then echo acquired; else echo blocked; fi >> ../outside_lock"
SETUP = "touch lock"
HOLD_AND_CLOSE = "await 1\nawait 2\n1 close 0\nawait 3"
TESTS = [("stdout", TRY_LOCK), ("stdout", TRY_LOCK)]
ACTIONS = [("stdout", "true"), *TESTS]
compare_launchers("restored", SETUP, f"1 open 0 lock w\n1 flock 0 6\n{HOLD_AND_CLOSE}", [("stdout", "true", "kill"), *TESTS])
compare_launchers("published", "true", f"1 open 0 lock wc\n1 flock 0 6\n{HOLD_AND_CLOSE}", ACTIONS)
compare_launchers("moved_reader", SETUP + "; sleep 0.1", f"1 open 0 lock r\n1 flock 0 5\n1 open 1 lock w\n1 close 1\n{HOLD_AND_CLOSE}", ACTIONS)
compare_launchers("shell", SETUP, "await 1", TESTS[:1], wrapper='exec 9>> lock; flock -n -s 9; "$@" 9>&-; exit')
exit_with_result()
