#!/bin/bash
# Another process adds an entry to a directory while an epoch appends to a file in it. The directory must keep the time of
# that entry. CONTROL=1 adds the entry after the publication.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir -p "$work_directory/launch/queue"
cd "$work_directory/launch" || exit 2
echo header > queue/log
seq -f queue/%0100g "${ENTRY_COUNT:-0}" | xargs -r touch
hold_publication queue/log
start_job --ranks 1 --checkpoint-interval 500ms --failure-timeout 5s -- "$model" 'touch queue/own; echo line >> queue/log' \
    'test -e ../release' 'if [ queue -nt ../marker ]; then echo newer; else echo older; fi > seen'
wait_for_held_publication
add_entry() { touch ../marker; wait_for_clock_tick; touch queue/request; }
[ -n "${CONTROL:-}" ] || add_entry
release_publication
wait_until has_event_count "$event_log" epoch_saved $(($(grep -c epoch_saved "$event_log") + 2))
[ -z "${CONTROL:-}" ] || add_entry
touch ../release
wait "$launcher_pid" || exit 2
variant=directory-time
check_value "$(cat seen) $([ queue -nt ../marker ] && echo newer || echo older)" 'newer newer'
[ "$failure_count" = 0 ]
