from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

compare_launchers(
    "rename", "mkdir ../exchange",
    f"await 1\n0 put ../exchange/part wca 0 10 1\n{0 if IS_CONTROL else 1} rename ../exchange/part result\nawait 2\n0 get result",
    [("stdout", "true"), ("stderr", "true", "kill")],
    interval="2s", options=["--unprotected-directory", "../exchange", "--parity", "1", "--spares", "1"])
exit_with_result()
