from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

compare_launchers("rename-to-own-link", "true", f"""
    0 put first wct 0 10 1
    0 {"sh cp" if IS_CONTROL else "link"} first second
    0 rename first second
    0 list .
    """, interval="never")
exit_with_result()
