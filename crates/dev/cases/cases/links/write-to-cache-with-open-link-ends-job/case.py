from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

START = ["0 put ../../.cache/table wc 0 100 1", "0 link ../../.cache/table first", "0 link first second", "0 open 0 first r"]
APPEND, CLOSE = "0 put ../../.cache/table wa 0 10 2\nawait 1", "0 close 0"
operations = [*START, *([CLOSE, APPEND] if IS_CONTROL else [APPEND, CLOSE]), "0 unlink first", "0 unlink second"]
compare_launchers("open-link", "mkdir -p ../../.cache", "\n".join(operations), [("stdout", "true")])
exit_with_result()
