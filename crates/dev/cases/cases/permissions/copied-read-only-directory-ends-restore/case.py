from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

# One restore fails in about half of the runs, depending on the order in which the workers reset the names.
KILL_COUNT = 6
SETUP = "mkdir -p template/{1..16}; for path in template/*; do echo 1 > $path/input; done"
SETUP += "" if IS_CONTROL else "; chmod -R a-w template"
WRAPPER = 'cp -r template case$PMIX_RANK && "$@"'
OPERATIONS = "".join(f"await {index + 1}\nwait 10\n" for index in range(KILL_COUNT))
compare_launchers("copy", SETUP, OPERATIONS, actions=[("stdout", "true", "kill")] * KILL_COUNT,
                  options=["--replace-nodes"], wrapper=WRAPPER)
exit_with_result()
