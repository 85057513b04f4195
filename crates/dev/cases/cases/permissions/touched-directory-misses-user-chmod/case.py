from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

for label, path, target in [("launch-directory", ".", "."), ("subdirectory", "out", "out/log")]:
    compare_launchers(label, "mkdir out", f"""
        0 sh {"true" if IS_CONTROL else "touch"} {target}
        await 1
        0 stat {path}
        0 sh chmod g+s {path}
        """, actions=[("stdout", f"chmod 700 {path}")])
exit_with_result()
