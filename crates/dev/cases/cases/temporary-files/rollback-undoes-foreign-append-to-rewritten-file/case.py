from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

KILL = [] if IS_CONTROL else ["kill"]
compare_launchers("append", "mkdir ../shared; echo old > ../shared/log", "0 put ../shared/log wt 0 10 1\nawait 1",
                  [("stderr", "echo other >> ../shared/log", *KILL)], "never")
exit_with_result()
