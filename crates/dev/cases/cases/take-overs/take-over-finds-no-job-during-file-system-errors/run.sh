#!/bin/bash
# `respare run --take-over` starts while the shared file system returns EIO. The running job waits for the end of that
# outage, and so must the take-over. CONTROL=1 starts the take-over after the outage. Needs root, for a mount namespace.
# shellcheck disable=SC1091,SC2154
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
source "$common_directory/fault_mount.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
mount_point=$work_directory/shared
mkdir "$mount_point"
FAULT_TRIGGERS=$work_directory "$work_directory/fault_file_system" "$mount_point" "$mount_point" 2> /dev/null &
server_pid=$!
trap 'cd /; kill "$server_pid"; umount --lazy "$mount_point" 2> /dev/null || true; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory"' EXIT
wait_until mountpoint -q "$mount_point"

start_job() {
    timeout -k 5 100 "$respare" run --ranks 2 --parity 1 --spares 1 --checkpoint-interval 500ms --failure-timeout 5s \
        --events "$work_directory/$1.jsonl" "${@:2}" -- "$model" 0 < /dev/null > "$work_directory/$1.out" 2> "$work_directory/$1.err" &
}
has_exited() { ! kill -0 "$1" 2> /dev/null; }
has_switched_or_exited() { has_event_count "$work_directory/$1.jsonl" job_taken_over 1 || has_exited "$2"; }

# check_take_over LABEL [OPTION...]
check_take_over() {
    local first_pid second_pid first_status=0 second_status=0
    mkdir "$mount_point/$1"
    cd "$mount_point/$1" || exit 2
    close_gate 30
    start_job "$1-first" "${@:2}"
    first_pid=$!
    wait_until has_event_count "$work_directory/$1-first.jsonl" epoch_saved 2
    printf . > "$work_directory/pattern"
    mv "$work_directory/pattern" "$work_directory/fail-all"
    wait_until has_event_count "$work_directory/$1-first.jsonl" outage_detected 1
    [ -z "${CONTROL:-}" ] || rm "$work_directory/fail-all"
    start_job "$1-second" --take-over "${@:2}"
    second_pid=$!
    # A take-over that waits has no event, so the outage has a fixed length.
    for _ in $(seq 50); do has_exited "$second_pid" || sleep 0.1; done
    rm -f "$work_directory/fail-all"
    wait_until has_switched_or_exited "$1-second" "$second_pid"
    open_gates
    wait "$first_pid" || first_status=$?
    wait "$second_pid" || second_status=$?
    echo "$1: expected the statuses 75 and 0, got $first_status and $second_status: $(tail -n 1 "$work_directory/$1-second.err")"
    case "$first_status $second_status" in
        "75 0") ;;
        "0 69" | "0 2") echo "TAKE-OVER ABANDONED A LIVE JOB"; failure_count=$((failure_count + 1)) ;;
        *) tail "$work_directory"/*.err; exit 2 ;;
    esac
}

check_take_over output-directory --output-directory results
check_take_over job-directory
[ "$failure_count" = 0 ]
