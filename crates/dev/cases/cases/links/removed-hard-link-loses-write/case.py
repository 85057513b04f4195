from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

removal = "" if IS_CONTROL else "0 unlink restart"
compare_launchers("unlink", "echo old > restart; ln restart latest", f"0 put restart wt 0 10 1\n{removal}", interval="never")
exit_with_result()
