from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

path = "results" if IS_CONTROL else "."
compare_launchers("chmod", "mkdir results; chmod 755 . results", f"0 chmod {path} 0700\n0 stat {path}")
exit_with_result()
