from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

compare_launchers("other-process", "echo old > restart; ln restart latest", f"""
    0 open 0 restart wa
    {0 if IS_CONTROL else 1} unlink restart
    0 write 0 10 1
    0 close 0""", interval="never")
exit_with_result()
