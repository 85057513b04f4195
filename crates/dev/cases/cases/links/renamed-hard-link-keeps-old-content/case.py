from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

rename = "" if IS_CONTROL else "0 rename restart previous"
compare_launchers("rename", "echo old > restart; ln restart latest", f"0 put restart wt 0 10 1\n{rename}", interval="never")
exit_with_result()
