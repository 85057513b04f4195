from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

START = ["0 put first wc 0 5 1", "0 link first second", "0 link first third"]
CHANGES = ["0 open 0 second r\n0 unlink second", "0 put third wa 0 5 2"]
compare_launchers("read", "true", "\n".join([*START, *(CHANGES[::-1] if IS_CONTROL else CHANGES), "0 read 0"]), interval="never")
exit_with_result()
