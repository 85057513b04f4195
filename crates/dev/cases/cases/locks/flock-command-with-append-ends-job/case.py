from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

APPEND = f"{'' if IS_CONTROL else 'flock log'} sh -c 'echo line >> log'"
WRAPPER = f'set -e; {APPEND}; "$@"; {APPEND}'
for label, setup in [("new", "true"), ("existing", "seq 3 > log")]:
    compare_launchers(label, setup, "await 1\nwait 10", actions=[("stdout", "true", "kill")],
                      options=["--parity", "1", "--spares", "1"], wrapper=WRAPPER)
exit_with_result()
