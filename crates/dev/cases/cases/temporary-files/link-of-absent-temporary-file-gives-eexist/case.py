from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

compare_launchers("link", "touch result ../present", f"0 link ../{'present' if IS_CONTROL else 'absent'} result", interval="never")
exit_with_result()
