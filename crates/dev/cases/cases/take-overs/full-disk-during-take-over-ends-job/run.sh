#!/bin/bash
# On one host, the disk fills up while a take-over copies the shards, and the user frees it a few seconds after the switch.
# A rate limit on loopback prolongs the copy. CONTROL=1 leaves the disk free. Needs root, for mount and network namespaces.
# shellcheck disable=SC1091,SC2154
[ -n "${HAS_NAMESPACES:-}" ] || HAS_NAMESPACES=1 exec unshare --mount --net "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
launch_directory=$work_directory/launch
mkdir "$launch_directory"
{ ip link set lo up && mount -t tmpfs -o size=8M tmpfs "$launch_directory"; } || exit 2
trap 'umount --lazy "$launch_directory"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory"' EXIT
cd "$launch_directory" || exit 2

start_job() {
    timeout -k 5 100 "$respare" run --ranks 2 --parity 1 --spares 1 --checkpoint-interval 1h --failure-timeout 10s \
        --events "../$1.jsonl" "${@:2}" -- "$model" < /dev/null > "../$1.out" 2> "../$1.err" &
}

close_gate 30
start_job first
first_pid=$!
wait_until has_event_count ../first.jsonl epoch_saved 1
tc qdisc add dev lo root tbf rate 200mbit burst 256kb latency 50ms || exit 2
start_job second --take-over
second_pid=$!
# The epoch of the take-over sends only the changed segments, so this traffic is the copy.
is_copying() { [ "$(tc -s qdisc show dev lo | grep -oP 'Sent \K\d+')" -gt 30000000 ]; }
wait_until is_copying
[ -n "${CONTROL:-}" ] || cat /dev/zero > filler 2> /dev/null || true
if has_event_count ../second.jsonl job_taken_over 1; then echo "INVALID CASE: the switch preceded the fault"; exit 2; fi
# Either command can end instead of reporting the switch.
for _ in $(seq 600); do
    if has_event_count ../second.jsonl job_taken_over 1 || ! kill -0 "$second_pid" 2> /dev/null; then break; fi
    sleep 0.05
done
tc qdisc delete dev lo root
sleep 3
rm -f filler
open_gates
first_status=0 second_status=0
wait "$first_pid" || first_status=$?
wait "$second_pid" || second_status=$?
echo "expected the statuses 75 and 0, got $first_status and $second_status"
[ "$first_status $second_status" != "75 0" ] || exit 0
tail -n 4 ../first.err ../second.err
grep -q 'error: .*No space left' ../second.err || exit 2
echo "FULL DISK ENDED THE JOB AT THE SWITCH"
exit 1
