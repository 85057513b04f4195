from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

LOG = "/dev/null" if IS_CONTROL else "monitor$PMIX_RANK.log"
WRAPPER = f'(echo header; exec sleep 60) > {LOG} & "$@"; kill $!'
compare_launchers("monitor", "true", "await 1\nwait 10", actions=[("stdout", "true")], wrapper=WRAPPER)
exit_with_result()
