from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

DUPLICATION = "" if IS_CONTROL else "exec 7<&8;"
compare_launchers("released-lock", "seq 99 > table", f"""
    0 sh exec 8<table; flock 8; {DUPLICATION} echo 1 >> table; flock -u 8; flock -w 5 table true
    """)
exit_with_result()
