#!/bin/bash
# A job without faults and without output files must run under `ulimit -f` of 5 times, and under `ulimit -v` of 10 times,
# the state of a rank. CONTROL=1 sets no limits.
source "$(dirname "$0")/../../common/common.sh"
cc -O2 -I"$include_directory" "$common_directory/growing_state.c" -o "$model" "${link_options[@]}"
ulimit -c 0

# check_limit ULIMIT_OPTION LIMIT_MIB STATE_MIB
check_limit() {
    local launch_directory status=0
    launch_directory=$(mktemp -d "$work_directory/job.XXXX")
    (cd "$launch_directory"
     [ -n "${CONTROL:-}" ] || ulimit "$1" $(($2 << 10))
     "$model" "$3" "$3" 2 > /dev/null || { echo "INVALID CASE: the unprotected program fails" >&2; exit 9; }
     exec timeout 55 "$respare" run --ranks 3 --checkpoint-interval 500ms -- "$model" "$3" "$3" 80
    ) < /dev/null > /dev/null 2> "$launch_directory.stderr" || status=$?
    echo "ulimit $1 of $2 MiB, state of $3 MiB: expected status=0 and no fenced node;" \
        "got status=$status fenced_count=$(grep -c 'is fenced' "$launch_directory.stderr")"
    tail -1 "$launch_directory.stderr"
    if [ "$status" != 0 ] || grep -q 'is fenced' "$launch_directory.stderr"; then failure_count=$((failure_count + 1)); fi
}

check_limit -f 320 64
check_limit -v 2560 256
[ "$failure_count" = 0 ]
