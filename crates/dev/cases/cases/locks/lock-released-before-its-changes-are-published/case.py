from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

SETUP = "touch lock; echo old > result"
START_WAITER = "(flock -w 20 9 && cp result ../copy && mv ../copy ../seen) 9< lock > /dev/null 2>&1 &"
WRITE = "0 stat result" if IS_CONTROL else "1 put result wt 0 8 1"
for label, release in [("close", "0 close 0"), ("unlock", "0 flock 0 8")]:
    compare_launchers(label, SETUP, f"0 open 0 lock w\n0 flock 0 6\nawait 1\n{WRITE}\n{release}\nawait 2",
                      [("stdout", START_WAITER), ("stderr", "wait_until test -e ../seen")], interval="1s")
compare_launchers("other rank", SETUP,
                  f"0 open 0 lock w\n0 flock 0 6\nawait 1\n{WRITE}\n0 close 0\n1 open 0 lock w\n1 flock 0 6\nawait 2",
                  [("stdout", "true"), ("stdout", "flock -n lock true || touch ../blocked")])
exit_with_result()
