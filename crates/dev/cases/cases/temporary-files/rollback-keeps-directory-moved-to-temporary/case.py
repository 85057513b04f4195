from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

ACTIONS = [("stdout", "true"), ("stderr", "true") if IS_CONTROL else ("stderr", "true", "kill")]
compare_launchers("moved-directory", "mkdir work ../scratch; echo 1 > work/field", """
    0 sh rm -rf ../scratch
    await 1
    0 sh mv work ../scratch
    0 put ../scratch/field wa 0 5 1
    await 2
    0 get ../scratch/field
    """, actions=ACTIONS, interval="3s", options=["--parity", "1", "--spares", "1"])
exit_with_result()
