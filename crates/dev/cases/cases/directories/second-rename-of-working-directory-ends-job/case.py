from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

OPERATIONS = f"""
    0 chdir first
    await 1
    1 rename {"first" if IS_CONTROL else "second"} third
    await 2
    0 put result wc 0 3 1
"""
actions = [("stdout", "true" if IS_CONTROL else "mv first second"), ("stdout", "true")]
compare_launchers("renamed", "mkdir first", OPERATIONS, actions, "300ms")

# The job's rename concerns another directory, which has taken the old name.
REUSED_NAME = """
    0 mkdir first
    0 chdir first
    await 1
    1 mkdir first
    1 rename first third
    await 2
    0 put result wc 0 3 1
"""
compare_launchers("reused-name", "true", REUSED_NAME, actions, "300ms")

# The handle has the identity of its last name, so it follows a third rename, also after a restore.
REPEATED = f"""
    0 mkdir first
    0 chdir first
    await 1
    1 rename {"first" if IS_CONTROL else "second"} intermediate
    1 rename intermediate third
    await 2
    0 put result wc 0 3 1
"""
compare_launchers("repeated", "true", REPEATED, [actions[0], ("stdout", "mv third fourth", "kill")], "300ms")
exit_with_result()
