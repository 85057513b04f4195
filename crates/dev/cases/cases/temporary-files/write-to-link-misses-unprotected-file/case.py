from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

compare_launchers("link", "mkdir ../exchange; echo old > ../exchange/table",
                  f"0 link ../exchange/table table\n0 put {'../exchange/' if IS_CONTROL else ''}table wa 0 10 1",
                  interval="never", options=["--unprotected-directory", "../exchange"])
exit_with_result()
