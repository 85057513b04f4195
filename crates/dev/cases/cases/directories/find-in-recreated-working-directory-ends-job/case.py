from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

OPERATIONS = """
    0 mkdir work
    0 chdir work
    0 sh echo first > result
    0 chdir ..
    await 1
    0 sh echo second > work/result; find work -name result -execdir cat {} +
    await 2
"""
actions = [("stdout", "true" if IS_CONTROL else "rm -r work; mkdir work"), ("stdout", "true")]
compare_launchers("find-in-new-directory", "true", OPERATIONS, actions)
exit_with_result()
