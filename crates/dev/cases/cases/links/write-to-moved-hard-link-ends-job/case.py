from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

DIRECTORY = "scratch" if IS_CONTROL else "../../scratch"
compare_launchers("links", f"mkdir {DIRECTORY}; echo old > {DIRECTORY}/first; ln {DIRECTORY}/first {DIRECTORY}/second",
                  f"0 rename {DIRECTORY}/second result\n0 sh echo changed > result\n0 get {DIRECTORY}/first")
exit_with_result()
