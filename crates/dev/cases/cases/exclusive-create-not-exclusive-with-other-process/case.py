from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

TRY_MKDIR = "if mkdir member 2> /dev/null; then echo created; else echo exists; fi > ../outside_mkdir"
compare_launchers("mkdir", "true", "0 mkdir member\nawait 1", [("stdout" if IS_CONTROL else "stderr", TRY_MKDIR)],
                  interval="100ms" if IS_CONTROL else "never")
exit_with_result()
