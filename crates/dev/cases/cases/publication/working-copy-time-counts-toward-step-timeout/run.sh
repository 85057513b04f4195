#!/bin/bash
# A step takes 50 ms, and --step-timeout is 4 s. After a worker is killed, respare copies the program's history file of 8 MiB,
# which takes 8 s at 1 MB/s. The job must succeed. With CONTROL=1, writes are not throttled. Needs root and libfuse3-dev.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
snapshot=${SNAPSHOT:-image} api_options=()
[ "$snapshot" = image ] || api_options=(-DUSES_REGIONS -I"$include_directory" "${link_options[@]}")
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model" "${api_options[@]}"
cd "$work_directory"
read -ra fuse_options < <(pkg-config --cflags --libs fuse3)
cc -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/throttled_file_system.c" -o file_system "${fuse_options[@]}"
mkdir backing launch triggers
# FAULT_TRIGGERS selects several server threads, so other calls do not wait for a write.
THROTTLE_FILE=$PWD/throttle FAULT_TRIGGERS=$PWD/triggers ./file_system backing launch 2> server.stderr &
server_pid=$!
trap 'kill "$server_pid"; wait "$server_pid" || true; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory"' EXIT
wait_until mountpoint -q launch

close_gate 1
(cd launch && exec timeout -k 5 100 "$respare" run --ranks 2 --checkpoint-interval 500ms --step-timeout 4s --snapshot "$snapshot" \
    --events "$work_directory/events" -- "$model" < /dev/null 2> "$work_directory/stderr") &
launcher_pid=$!
expected_length=$(((8 << 20) + 8))
has_published_history() { [ "$(stat -c %s backing/history 2> /dev/null)" = "$expected_length" ]; }
wait_until has_published_history
[ -n "${CONTROL:-}" ] || touch throttle
kill -KILL -- "-$(get_rank_node events 1 pid)"
wait_until has_event_count events recovery_started 1
open_gates
status=0
wait "$launcher_pid" || status=$?
actual="status=$status rollback_count=$(grep -c '"recovery_started"' events)"
expected="status=0 rollback_count=1"
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[ "$actual" = "$expected" ] || { tail -n 1 stderr; exit 1; }
