#!/bin/bash
# Needs root, for a network namespace. 32 Open MPI ranks run on 8 local workers, and three workers are killed, each after a
# new epoch. The range of ephemeral ports is narrowed so that it suffices for one generation, as Linux's 28,232 ports
# do for 1,000 ranks. Only the kills may cause a
# rollback or a fence. CONTROL=1 keeps the default range.
[ -n "${IS_IN_NAMESPACE:-}" ] || IS_IN_NAMESPACE=1 exec unshare --net bash "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
ip link set lo up || exit 2
port_count=${PORT_COUNT:-380}
[ "${CONTROL:-}" = 1 ] || echo "32768 $((32767 + port_count))" > /proc/sys/net/ipv4/ip_local_port_range || exit 2
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
mkdir "$work_directory/launch"
cd "$work_directory/launch"
events=../events.jsonl
kill_count=${KILL_COUNT:-3}

close_gate 20
timeout -s INT 100 "$respare" run --ranks 32 --ranks-per-node 4 --spares 4 --checkpoint-interval 500ms --events $events -- "$model" \
    < /dev/null > ../stdout 2> ../stderr &
job_pid=$!
count_events() { grep -c "\"$1\"" $events || true; }
has_new_epoch() { tac "$events" | sed '/recovery_started/q' | grep -q epoch_saved; }
has_symptom() { grep -q 'Address already in use' ../stderr || has_event_count $events job_finished 1; }
has_progressed() { has_new_epoch || has_symptom; }

wait_until has_event_count $events epoch_saved 3
! has_symptom || { echo "INVALID CASE: the range is too small for the start"; exit 2; }
for ((kill_index = 1; kill_index <= kill_count; kill_index++)); do
    kill_together "-$(get_rank_node $events $((4 * kill_index)) pid)"
    wait_until has_event_count $events node_fenced $kill_index
    wait_until has_progressed
    ! has_symptom || break
done
# A recovery can hang after that error.
if has_symptom; then kill -INT $job_pid 2> /dev/null || true; else open_gates; fi
status=0
wait $job_pid || status=$?
summary="status=$status rollback_count=$(count_events recovery_started) fence_count=$(count_events node_fenced)"
if [ "$summary" = "status=0 rollback_count=$kill_count fence_count=$kill_count" ]; then echo RIGHT; exit 0; fi
echo "WRONG: $summary, at kill $((kill_index > kill_count ? kill_count : kill_index))"
grep -m 1 'Address already in use' ../stderr | cut -c 1-250
tail -n 1 ../stderr
exit 1
