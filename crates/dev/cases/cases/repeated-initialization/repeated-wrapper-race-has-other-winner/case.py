from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

# $3 is the release file, which is empty in the first run.
WRAPPER = """if [ -s "$3" ]; then late_rank=0; else late_rank=1; fi
    if [ $PMIX_RANK$late_rank = 11 ]; then until [ -e elected ]; do sleep 0.02; done; fi
    if [ $PMIX_RANK$late_rank = 00 ]; then sleep 0.5; fi
    if mkdir elected 2> /dev/null; then is_elected=1; fi
    mkdir -p logs/all || exit; until mkdir mutex 2> /dev/null; do sleep 0.02; done; rmdir mutex
    "$@"; echo "rank $PMIX_RANK is_elected=$is_elected" """
compare_launchers("election", "true", "await 1\nawait 2", options=["--parity", "1", "--spares", "1"], wrapper=WRAPPER,
                  actions=[("stdout", "true"), ("stdout", "true", "none" if IS_CONTROL else "kill")])
exit_with_result()
