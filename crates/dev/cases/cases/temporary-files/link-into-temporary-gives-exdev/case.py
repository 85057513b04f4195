from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

scratch_directory = "scratch" if IS_CONTROL else "../scratch"
compare_launchers("link", f"mkdir {scratch_directory}", f"""
    0 put field wc 0 10 1
    0 link field {scratch_directory}/field
    0 unlink field""")
exit_with_result()
