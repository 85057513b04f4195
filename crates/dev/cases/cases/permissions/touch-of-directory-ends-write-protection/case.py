from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

TOUCH = """
    0 mkdir restart
    0 put restart/ocean wc 0 5 1
    await 1
    0 utime restart 1000000000
    0 unlink restart/ocean
    await 2
    0 unlink restart/ocean
"""
CHMOD = """
    0 chmod restart 0755
    0 put restart/ice wc 0 5 2
"""
actions = [("stdout", "true" if IS_CONTROL else "chmod a-w restart"), ("stdout", "true")]
compare_launchers("touch", "true", TOUCH, actions)
compare_launchers("chmod", "true", TOUCH + CHMOD.lstrip("\n"), actions)
compare_launchers("existing", "mkdir restart", TOUCH, actions)
exit_with_result()
