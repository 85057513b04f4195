from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

KILL = [] if IS_CONTROL else ["kill"]
compare_launchers("rewrite", "mkdir -p ../../.cache", """
    0 put ../../.cache/table wc 0 100 1
    0 link ../../.cache/table table
    0 open 0 ../../.cache/table wt
    await 1
    0 write 0 100 1
    0 close 0
    1 get table
    """, [("stdout", "true", *KILL)])
exit_with_result()
