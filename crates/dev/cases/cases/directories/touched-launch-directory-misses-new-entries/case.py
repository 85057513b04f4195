from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

TOUCH = "" if IS_CONTROL else "0 sh touch .\n"
if not IS_CONTROL:
    compare_launchers("new_directory", "mkdir first second", TOUCH + "0 sh mkdir third; test $(stat -c %h .) = 5")
compare_launchers("time", "true", TOUCH + "await 1\n0 sh test ! new -nt .",
                  actions=[("stderr", "sleep 0.05; touch new; mkdir other")], interval="never")
exit_with_result()
