#!/bin/bash
# On one host, the disk of the first command's stdout is full from before a take-over until the second command has ended. The two
# files must have all text. CONTROL=1 leaves the disk free. Needs root.
# shellcheck disable=SC1091,SC2154
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
logs=$work_directory/logs
mkdir "$logs" "$work_directory/launch"
mount -t tmpfs -o size=64k tmpfs "$logs" || exit 2
trap 'umount --lazy "$logs"; rm -rf "$work_directory" || true' EXIT
[ -n "${CONTROL:-}" ] || head -c 64k /dev/zero > "$logs/filler"
cd "$work_directory/launch"
options=(--ranks 2 --parity 1 --spares 0 --checkpoint-interval 300ms)

close_gate 20
"$respare" run "${options[@]}" --events ../first.jsonl -- "$model" 0 < /dev/null > "$logs/first" 2> ../first.err &
first_pid=$!
wait_until grep -qs 'stdout is delayed\|^rank 0 step' ../first.err "$logs/first"
"$respare" run "${options[@]}" --events ../second.jsonl --take-over -- "$model" 0 < /dev/null > ../second &
second_pid=$!
wait_until has_event_count ../second.jsonl job_taken_over 1
open_gates
wait $second_pid || exit 2
rm -f "$logs/filler"
status=0
wait $first_pid || status=$?
actual="status $status, $(cat "$logs/first" ../second | sort -u | grep -c '^rank . step [0-9]*: [0-9]*$') lines"
echo "expected status 75, 120 lines; got $actual"
[ "$actual" = "status 75, 120 lines" ]
