from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

OPERATIONS = """
    1 chdir work
    await 1
    0 rmdir work
    0 mkdir work
    await 2
    1 chdir ../work
    1 put result wc 0 3 1
"""
actions = [("stdout", "true"), ("stdout", "true", *([] if IS_CONTROL else ["kill"]))]
compare_launchers("recreated", "mkdir work", OPERATIONS, actions, "2s")
exit_with_result()
