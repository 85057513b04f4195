from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

CHANGES = ["0 open 0 link r\n0 unlink link", "0 put data wa 0 5 2"]
compare_launchers("read", "true", "\n".join(["0 put data wc 0 5 1", "0 link data link", *(CHANGES[::-1] if IS_CONTROL else CHANGES), "0 read 0"]),
                  interval="never")
compare_launchers("published", "true", "\n".join(["0 put data wc 0 5 1", "0 link data link", "await 1", CHANGES[0], "await 2", CHANGES[1], "0 read 0"]),
                  [("stdout", "true"), ("stdout", "true", "kill")])
exit_with_result()
