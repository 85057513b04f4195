from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

OPERATIONS = """
    0 sh echo old > first
    0 link first second
    0 chmod second 0644
    await 1
    0 sh echo new > first
    await 2
    0 get first
"""
actions = [("stdout", "true"), ("stderr", "true" if IS_CONTROL else "rm second")]
compare_launchers("removed", "true", OPERATIONS, actions, "3s")
exit_with_result()
