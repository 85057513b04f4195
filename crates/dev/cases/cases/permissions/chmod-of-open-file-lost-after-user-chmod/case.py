from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

REWRITE = """
    0 open 1 result wt
    0 write 1 5 1
    await 1
    0 fchmod 1 0600
    0 close 1
"""
HOLD = """
    0 open 1 log wc
    0 fchmod 1 0600
    0 write 1 5 1
    await 1
    0 write 1 5 2
    0 fchmod 1 0600
    0 close 1
"""
SETUP = "echo old > result; chmod 600 result"
compare_launchers("rewrite", SETUP, REWRITE, [("stderr", "true" if IS_CONTROL else "chmod 644 result")], "never")
compare_launchers("hold", "true", HOLD, [("stdout", "true" if IS_CONTROL else "chmod 644 log")])
exit_with_result()
