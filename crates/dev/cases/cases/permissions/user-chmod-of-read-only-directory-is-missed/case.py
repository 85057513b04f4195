from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

OPERATIONS = """
    0 mkdir restart
    0 chmod restart 0555
    await 1
    0 put restart/ocean wc 0 5 1
"""
compare_launchers("writable", "true", OPERATIONS, [("stdout", "true" if IS_CONTROL else "chmod u+w restart")])
exit_with_result()
