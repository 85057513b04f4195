from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

ACTION = ("stdout", "true") if IS_CONTROL else ("stdout", "true", "kill")
compare_launchers("published", "mkdir -p data/inner; echo input > data/inner/file; touch -d @1000000000 data data/inner",
                  "0 rename data moved\nawait 1\n0 sh test $(stat -c %Y moved)$(stat -c %Y moved/inner) = 10000000001000000000",
                  actions=[ACTION], options=["--parity", "1", "--spares", "1"])
exit_with_result()
