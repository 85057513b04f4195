from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

KILL = [] if IS_CONTROL else ["kill"]
compare_launchers("link", "mkdir -p ../../.cache; rm -f ../../.cache/table", """
    0 put ../../.cache/table wc 0 10 1
    0 link ../../.cache/table table
    await 1
    0 put ../../.cache/table w 0 10 2
    await 2
    0 put ../../.cache/table wa 0 10 3
    """, [("stdout", "true"), ("stderr", "true", *KILL)])
exit_with_result()
