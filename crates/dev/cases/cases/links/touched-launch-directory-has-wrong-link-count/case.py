from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

TOUCH = "" if IS_CONTROL else "0 sh touch .\n"
compare_launchers("link_count", "mkdir first second", TOUCH + "0 sh test $(stat -c %h .) -ge 4")
exit_with_result()
