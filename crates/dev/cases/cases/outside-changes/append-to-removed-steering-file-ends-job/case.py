from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

OPERATIONS = """
    0 get steering
    0 unlink steering
    await 1
    0 get steering
"""
actions = [("stderr", f"echo second {'>' if IS_CONTROL else '>>'} steering")]
compare_launchers("append", "echo first > steering", OPERATIONS, actions, "never")
exit_with_result()
