#!/bin/bash
# The job has a `ulimit -d` of almost five times a rank's state of 64 MiB, and one worker is killed. CONTROL=1 sets no limit.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" "${link_options[@]}"
mkdir "$work_directory/launch" && cd "$work_directory/launch"
events=$work_directory/events.jsonl
([ -n "${CONTROL:-}" ] || ulimit -d $((${LIMIT_MIB:-305} << 10))
 exec timeout 60 "$respare" run --ranks 2 --parity 1 --spares 1 --transfer-threads 1 --checkpoint-interval 500ms --events "$events" \
    -- "$model" "$work_directory/release" > "$work_directory/stdout" 2> "$work_directory/stderr") &
wait_until has_event_count "$events" epoch_saved 2
kill_together "-$(get_rank_node "$events" 1 pid)"
touch "$work_directory/release"
status=0
wait $! || status=$?
expected="0 2" actual="$status $(grep -c '^wrong_count=0$' "$work_directory/stdout" || true)"
echo "expected status and count of right ranks: $expected; got: $actual; $(tail -1 "$work_directory/stderr")"
[ "$actual" = "$expected" ]
