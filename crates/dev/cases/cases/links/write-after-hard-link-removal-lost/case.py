from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

operations = ["0 unlink restart", "0 write 0 10 1"]
compare_launchers("late-write", "echo old > restart; ln restart latest",
                  "\n".join(["0 open 0 restart wa", *(operations[::-1] if IS_CONTROL else operations), "0 close 0"]), interval="never")
exit_with_result()
