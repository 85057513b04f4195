from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

CHANGES = ["0 link ../../.cache/table table", "0 put ../../.cache/table wa 0 10 1"]
compare_launchers("link", "mkdir -p ../../.cache; echo old > ../../.cache/table", "\n".join(CHANGES[::-1] if IS_CONTROL else CHANGES),
                  interval="never")
if not IS_CONTROL:
    for stream_name, interval in [("stdout", "100ms"), ("stderr", "never")]:
        compare_launchers(f"restore-{stream_name}", "mkdir -p ../../.cache; echo old > ../../.cache/table", """
            0 link ../../.cache/table table
            0 put ../../.cache/table wa 0 10 1
            0 put ../../.cache/new wc 0 10 2
            0 link ../../.cache/new new
            0 put ../../.cache/new wa 0 10 3
            await 1
            1 get table
            1 get new
            0 put ../../.cache/table wa 0 10 4
            1 get table
            """, [(stream_name, "true", "kill")], interval)
exit_with_result()
