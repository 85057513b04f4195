from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

OPEN, RENAME = "1 open 1 ../scratch/work r", "0 rename ../scratch/work work"
OPERATIONS = f"""
    1 mkdir ../scratch/work 0755
    {RENAME if IS_CONTROL else OPEN}
    {"1 open 1 work r" if IS_CONTROL else RENAME}
    1 createat 1 first
    await 1
    1 createat 1 second
    1 fchdir 1
    1 list .
"""
compare_launchers("descriptor", "mkdir ../scratch", OPERATIONS, [("stdout", "true", "kill")],
                  options=["--parity", "1", "--spares", "1"])
exit_with_result()
