#!/bin/bash
# On one host, the disk of the first command's stdout is full during a take-over, and stays so. SIGINT, and then SIGTERM twice,
# must end that command. CONTROL=1 frees the disk before the signals. Needs root.
# shellcheck disable=SC1091,SC2154,SC2317
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
logs=$work_directory/logs
mkdir "$logs" "$work_directory/launch"
mount -t tmpfs -o size=64k tmpfs "$logs" || exit 2
trap 'umount --lazy "$logs"; rm -rf "$work_directory" || true' EXIT
head -c 64k /dev/zero > "$logs/filler"
cd "$work_directory/launch" || exit 2
options=(--ranks 2 --parity 1 --spares 0 --checkpoint-interval 300ms)

close_gate 20
env --default-signal=INT "$respare" run "${options[@]}" -- "$model" 0 < /dev/null > "$logs/first" 2> ../first.err &
first_pid=$!
wait_until grep -qs 'stdout is delayed' ../first.err
"$respare" run "${options[@]}" --events ../second.jsonl --take-over -- "$model" 0 < /dev/null > ../second &
second_pid=$!
wait_until has_event_count ../second.jsonl job_taken_over 1
open_gates
wait $second_pid || exit 2
[ -z "${CONTROL:-}" ] || rm "$logs/filler"
has_first_exited() { ! kill -0 $first_pid 2> /dev/null; }
for signal_name in INT TERM TERM; do
    kill -s $signal_name $first_pid 2> /dev/null || true
    for _ in {1..60}; do has_first_exited && exit 0; sleep 0.1; done
done
tail -n 3 ../first.err
kill -KILL $first_pid
echo "THE SUPERSEDED COMMAND IGNORES SIGINT AND SIGTERM"
exit 1
