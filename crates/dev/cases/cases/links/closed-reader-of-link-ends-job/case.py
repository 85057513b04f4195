from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

START = ["0 open 0 log wca", "0 write 0 5 1", "0 link log link", "0 get link"]
CHANGES = ["0 write 0 5 2", "0 unlink link"]
compare_launchers("closed-reader", "true", "\n".join([*START, *(CHANGES[::-1] if IS_CONTROL else CHANGES), "0 close 0"]),
                  interval="never")
exit_with_result()
