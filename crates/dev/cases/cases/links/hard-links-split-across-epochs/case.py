from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

COMMAND = "cp" if IS_CONTROL else "ln"
SETUP = f"seq 20000 > restart; {COMMAND} restart latest; {COMMAND} restart ../archive"
compare_launchers("remove-other-name", SETUP, "0 put restart wa 0 10 1\n1 unlink latest", interval="never")
compare_launchers("read-after-removal", SETUP, "0 put restart wt 0 10 1\n0 unlink restart\n1 get latest\n1 put latest wa 0 10 2",
                  interval="never")
compare_launchers("write-after-rename", SETUP, """
    0 rename restart previous
    1 rename latest newest
    1 put newest wa 0 10 1
    0 get previous
    await 1
    0 put previous wa 0 10 2
    0 chmod previous 0600
    1 get newest
    1 stat newest
    """, actions=[("stdout", "true", "kill")], options=["--parity", "1", "--spares", "1"])
exit_with_result()
