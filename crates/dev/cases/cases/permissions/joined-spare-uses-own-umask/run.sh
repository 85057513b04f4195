#!/bin/bash
# A job with umask 077 moves its rank to a spare that has joined with umask 022. CONTROL=1 joins with 077.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model" || exit 2
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
options=(--ranks 1 --parity 1 --spares 0 --checkpoint-interval 200ms)
command=(sh -c "$model && cp history.txt archive.txt && sort history.txt > summary.txt")
umask 077
timeout 60 "$respare" run "${options[@]}" --events ../events -- "${command[@]}" &> ../log < /dev/null &
launcher_pid=$!
wait_until has_event_count ../events epoch_saved 1
[ -n "${CONTROL:-}" ] || umask 022
for _ in 1 2; do timeout 60 "$respare" agent "${options[@]}" --join -- "${command[@]}" &> /dev/null < /dev/null & done
wait_until has_event_count ../events node_started 5
wait_until has_event_count ../events role_assigned 5
generation_count=1
while [ "$(get_rank_node ../events 0 node)" -lt 3 ]; do
    "$respare" drain "$(get_rank_node ../events 0 node)" > /dev/null || exit 2
    wait_until has_event_count ../events recovery_completed $((generation_count++))
done
"$respare" stop --signal USR1 > /dev/null || exit 2
wait $launcher_pid || exit 2
wait
[ -z "$(find . -maxdepth 1 -type f -perm /077)" ] || { echo "READABLE BY OTHERS: $(stat -c '%a %n' ./* | xargs)"; exit 1; }
