#!/bin/bash
# The job directory must not grow with removed outside files. CONTROL=1 writes them in the launch directory.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/compare_in_place.sh"
compile_unmodified "$case_directory/model.c"
cd "$work_directory" || exit 2
. "$common_directory/job_events.sh"
mkdir run outside
cd run || exit 2
if is_control; then mkdir restarts; else ln -s ../outside restarts; fi
timeout 50 "$respare" run --ranks 2 --spares 0 --checkpoint-interval 250ms --events ../events -- "$model" restarts \
    < /dev/null 2> ../stderr &
wait_until test -e ready
wait_until has_event_count ../events epoch_saved $(($(grep -c epoch_saved ../events) + 8))
entry_count=$(find .respare 2> /dev/null | wc -l)
touch stop
wait $! || exit 2
echo "expected entry_count<200 after 398 removals, got entry_count=$entry_count"
[ "$entry_count" -lt 200 ]
