from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

PATH = "../../scratch/steering"
OPERATIONS = f"""
    0 open 0 {PATH} r
    await 1
    await 2
    0 read 0
"""
actions = [("stdout", f"echo new > {PATH}", *([] if IS_CONTROL else ["kill"])), ("stderr", f"echo stop > {PATH}")]
setup = f"mkdir ../../scratch; echo old > {PATH}"
compare_launchers("steering", setup, OPERATIONS, actions, "3s", ["--parity", "1", "--spares", "1"])
exit_with_result()
