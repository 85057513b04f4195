from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

OPERATIONS = """
    0 chdir experiment
    0 put first wc 0 3 1
    await 1
    0 put second wc 0 3 2
"""
action = "true" if IS_CONTROL else "mv experiment experiment.1"
compare_launchers("renamed", "mkdir experiment", OPERATIONS, [("stderr", action)], "never")
exit_with_result()
