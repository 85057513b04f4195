from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

KILL = [] if IS_CONTROL else ["kill"]
compare_launchers("append", "mkdir ../exchange", "0 put ../exchange/log wca 0 10 1\nawait 1", [("stderr", "true", *KILL)], "never",
                  ["--unprotected-directory", "../exchange"])
exit_with_result()
