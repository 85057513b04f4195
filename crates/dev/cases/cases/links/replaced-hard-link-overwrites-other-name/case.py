from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

OPERATIONS = """
    0 sh echo result > first
    0 link first second
    0 chmod second 0644
    await 1
    0 get first
    0 get second
    0 chmod first 0600
    await 2
    0 get first
"""
actions = [("stdout", "true" if IS_CONTROL else "sed -i s/result/edited/ second"), ("stdout", "true")]
compare_launchers("replaced", "true", OPERATIONS, actions, "300ms")
exit_with_result()
