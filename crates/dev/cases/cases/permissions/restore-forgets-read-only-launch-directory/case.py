from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

ACTION = ("stdout", "true") if IS_CONTROL else ("stdout", "true", "kill")
OPERATIONS = """0 put old wc 0 5 1
    0 chmod . 0555
    await 1
    0 put new wc 0 5 1
    1 unlink old
    0 put old wa 0 5 2
    1 stat .
    0 mkdir directory
    1 chmod . 0755
    0 put new wc 0 5 3"""
compare_launchers("mode", "true", OPERATIONS, actions=[ACTION], options=["--parity", "1", "--spares", "1"])
exit_with_result()
