from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

OPERATIONS = """
    0 symlink target ../../scratch/first
    0 link ../../scratch/first ../../scratch/second
    await 1
    0 sh stat -c "%h %F" ../../scratch/first ../../scratch/second
"""
compare_launchers("links", "mkdir ../../scratch", OPERATIONS, [("stdout", "true", *([] if IS_CONTROL else ["kill"]))],
                  options=["--parity", "1", "--spares", "1"])
exit_with_result()
