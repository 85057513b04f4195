from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

CHANGES = ["0 link ../exchange/table table", "0 put ../exchange/table wa 0 10 1"]
compare_launchers("link", "mkdir ../exchange; echo old > ../exchange/table", "\n".join(CHANGES[::-1] if IS_CONTROL else CHANGES),
                  interval="never", options=["--unprotected-directory", "../exchange"])
exit_with_result()
