from compare_file_operations import IS_CONTROL, compare_lost_race, exit_with_result

OPERATIONS = """
    0 sh ! mkdir task 2> /dev/null || echo job > task/result
    await 1
"""
compare_lost_race("lock-directory", OPERATIONS, f"mkdir {'other-task' if IS_CONTROL else 'task'}")
exit_with_result()
