#!/bin/bash
# Needs root. The job of uid 1001 appends to a log of mode 666 in a temporary directory with the sticky bit, and loses a
# worker. The log and the directory belong to uid 1002. With CONTROL=1, the log belongs to uid 1001.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
chmod 755 "$work_directory"
owner=1002
[ -z "${CONTROL:-}" ] || owner=1001
install -d -o 1001 "$work_directory"/{launch,log} && cd "$work_directory/launch"
install -d -o 1002 -m 1777 ../temporary
install -o $owner -m 666 /dev/null ../temporary/usage.log
event_log=$work_directory/log/events.jsonl
close_gate 150
setpriv --reuid 1001 --regid 1001 --clear-groups env HOME="$work_directory" TMPDIR="$work_directory/temporary" \
    timeout -s KILL 80 "$respare" run --ranks 1 --parity 1 --checkpoint-interval 200ms --failure-timeout 5s --events "$event_log" \
    -- "$model" "$work_directory/temporary/usage.log" < /dev/null > /dev/null 2> ../stderr &
launcher_pid=$!
wait_until has_event_count "$event_log" epoch_saved 2
kill -KILL -- "-$(get_rank_node "$event_log" 0 pid)"
open_gates
status=0
wait $launcher_pid || status=$?
actual="status $status, $(wc -l < ../temporary/usage.log) lines" expected="status 0, 240 lines"
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ] || { tail -n 1 ../stderr; exit 1; }
