from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

HOLD_LOCK = "(flock -w 20 9; touch ../held; wait_until test -e ../released) 9< lock & wait_until test -e ../held"
first_action = ("stdout", "true") if IS_CONTROL else ("stdout", "true", "kill")
compare_launchers("outside_holder", "touch lock; sleep 0.1", """
    1 open 0 lock w
    1 flock 0 6
    await 1
    1 close 0
    await 2
    1 open 1 lock w
    1 flock 1 6
    1 close 1
    await 3""", [first_action, ("stdout", HOLD_LOCK), ("stdout", "touch ../released")])
exit_with_result()
