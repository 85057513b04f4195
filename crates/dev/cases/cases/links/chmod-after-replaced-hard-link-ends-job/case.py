from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

OPERATIONS = """
    0 sh echo result > first
    0 link first second
    0 chmod second 0644
    await 1
    0 chmod second 0444
    await 2
    0 get second
"""
actions = [("stdout", "true" if IS_CONTROL else "sed -i s/result/other/ first"), ("stdout", "true")]
compare_launchers("mode", "true", OPERATIONS, actions, "300ms")
exit_with_result()
