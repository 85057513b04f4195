from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

scratch_directory = "scratch" if IS_CONTROL else "../scratch"
compare_launchers("rename", f"mkdir {scratch_directory}", f"""
    0 mkdir {scratch_directory}/results
    0 put {scratch_directory}/results/field wc 0 10 1
    0 rename {scratch_directory}/results results
    0 mkdir logs
    0 rename logs {scratch_directory}/logs""")
exit_with_result()
