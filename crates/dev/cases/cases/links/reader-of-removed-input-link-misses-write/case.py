from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

CHANGES = ["0 open 0 link r\n0 unlink link", "0 put data wa 0 5 2"]
compare_launchers("read", "echo input > data", "\n".join(["0 link data link", *(CHANGES[::-1] if IS_CONTROL else CHANGES), "0 read 0"]),
                  interval="never")
exit_with_result()
