from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

MOVE = "true" if IS_CONTROL else "mv ../../scratch ../../moved; ln -s moved ../../scratch"
compare_launchers("moved", "mkdir ../../scratch", "await 1\n0 put ../../scratch/log wca 0 10 1\nawait 2\n0 get ../../scratch/log",
                  [("stdout", "true"), ("stderr", MOVE, "kill")], "2s", ["--parity", "1", "--spares", "1"])
exit_with_result()
