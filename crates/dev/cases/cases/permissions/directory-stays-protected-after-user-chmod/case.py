from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

OPERATIONS = f"""
    0 mkdir results
    0 put results/first wct 0 10 1
    await 1
    0 {"get results/first" if IS_CONTROL else "sh touch results"}
    await 2
    0 put results/second wct 0 10 1
"""
actions = [("stdout", "chmod 555 results"), ("stdout", "chmod 755 results")]
compare_launchers("write-after-chmod", "true", OPERATIONS, actions)
exit_with_result()
