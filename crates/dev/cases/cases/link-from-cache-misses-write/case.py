from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

CHANGES = ["0 link ../../.cache/table table", "0 put ../../.cache/table wa 0 10 1"]
compare_launchers("link", "mkdir ../../.cache; echo old > ../../.cache/table", "\n".join(CHANGES[::-1] if IS_CONTROL else CHANGES),
                  interval="never")
exit_with_result()
