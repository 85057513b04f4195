from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

DIRECTORY = "/".join(["d" * 199] * (10 if IS_CONTROL else 20))
PATH = f"{DIRECTORY}/{'f' * 90}"
compare_launchers("long-path", "true", f"0 sh mkdir -p {DIRECTORY}\n0 sh echo result > {PATH}\n0 sh rm -r {'d' * 199}")
exit_with_result()
