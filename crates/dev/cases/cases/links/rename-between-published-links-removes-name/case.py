from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

compare_launchers("rename", "true", f"""
    0 put first wct 0 10 1
    0 {"sh cp" if IS_CONTROL else "link"} first second
    await 1
    0 rename first second
    0 list .
    """, [("stdout", "true")])
exit_with_result()
