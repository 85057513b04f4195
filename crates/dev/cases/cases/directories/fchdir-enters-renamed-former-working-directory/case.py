from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

OPERATIONS = """
    0 mkdir experiment
    0 chdir experiment
    0 sh echo first > input; cat input > result
    0 chdir ..
    await 1
    0 sh echo started > experiment/log
    0 open 1 experiment r
    0 fchdir 1
    0 sh echo finished > result
"""
COMMAND = "mv experiment archive; mkdir experiment; echo second > experiment/input"
actions = [("stdout", "true" if IS_CONTROL else COMMAND)]
compare_launchers("fchdir-to-new-directory", "true", OPERATIONS, actions)
exit_with_result()
