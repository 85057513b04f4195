#!/bin/bash
# SIGTERM to the agents' `cat` processes alone, as from a user's `killall cat`, must not count as the ranks' signal.
# CONTROL=1 omits it.
# shellcheck disable=SC1091,SC2154,SC2317
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$model"
events=$work_directory/events.jsonl
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
"$respare" run --ranks 3 --checkpoint-interval 300ms --events "$events" -- "$model" < /dev/null 2> ../stderr &
launcher_pid=$!
wait_until has_event_count "$events" epoch_saved 2
probe_pids=()
for rank in 0 1 2; do
    probe_pids+=("$(ps -o pid=,comm= --ppid "$(get_rank_node "$events" "$rank" pid)" | awk '$2 == "cat" { print $1 }')")
done
[ "${CONTROL:-}" = 1 ] || kill -TERM "${probe_pids[@]}" 2> /dev/null || true
epoch_count=$(grep -c '"epoch_saved"' "$events")
has_advanced() { has_event_count "$events" epoch_saved $((epoch_count + 10)) || has_event_count "$events" job_finished 1; }
wait_until has_advanced
kill -TERM "$launcher_pid" || true
timeout 20 tail --pid "$launcher_pid" -s 0.1 -f /dev/null || kill -INT "$launcher_pid"
status=0
wait "$launcher_pid" || status=$?
echo "status=$status files=$(ls), expected status=0 files=restart"
[ "$status" != 0 ] || [ ! -e restart ] || exit 0
grep -v 'saved epoch' ../stderr | tail -n 5
echo "WRONG: SIGTERM to respare run did not reach the ranks"
exit 1
