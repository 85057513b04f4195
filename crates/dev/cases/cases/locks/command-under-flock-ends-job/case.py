from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

WRAPPER = f'exec flock --shared {"--close" if IS_CONTROL else ""} log "$@"'
compare_launchers("inherited", "seq 3 > log", "0 sh echo line >> log\nawait 1", [("stdout", "true")], wrapper=WRAPPER)
exit_with_result()
