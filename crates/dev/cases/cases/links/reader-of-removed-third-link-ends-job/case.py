from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

START = ["0 put first wc 0 5 1", "0 link first second", "0 link first third", "0 open 0 second r", "0 read 0"]
CHANGES, CLOSE = ["0 unlink second", "0 put third wa 0 4 2"], "0 close 0"
compare_launchers("third-link", "true", "\n".join([*START, *([CLOSE, *CHANGES] if IS_CONTROL else [*CHANGES, CLOSE])]),
                  interval="never")
exit_with_result()
