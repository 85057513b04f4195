#!/bin/bash
# `scratch` links to another user's project directory on a second file system, in which the user owns one directory per year.
# The user moves the first away once it is complete and published. CONTROL=1 leaves it. Needs root, for a mount namespace.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
project_directory=$work_directory/project event_log=$work_directory/events.jsonl
mkdir "$project_directory"
mount -t tmpfs -o size=16M,uid=65534,mode=1777 tmpfs "$project_directory" || exit 2
trap 'umount --lazy "$project_directory"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory"' EXIT

# check_job FIRST_NAME SECOND_NAME
check_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")"
    rm -rf "${project_directory:?}"/* "$event_log"
    ln -s "$project_directory" scratch
    mkdir "scratch/$1" "scratch/$2"
    close_gate 10
    timeout -k 5 50 "$respare" run --ranks 2 --checkpoint-interval 300ms --events "$event_log" -- "$model" "$@" < /dev/null 2> ../stderr &
    wait_until test -s "scratch/$1/complete"
    wait_until has_event_count "$event_log" epoch_saved $(($(grep -c epoch_saved "$event_log") + 3))
    [ -n "${CONTROL:-}" ] || mv "scratch/$1" scratch/archived
    open_gates
    local status=0 actual
    wait $! || status=$?
    actual="status=$status history=$(cat "scratch/$2/history" 2> /dev/null || echo absent)"
    echo "$1 first: expected status=0 history=$2, got $actual"
    [ "$actual" = "status=0 history=$2" ] || { tail -n 1 ../stderr; failure_count=1; }
}

# The job orders its staging directories by a hash of their paths, so one of the two orders meets the bug.
check_job year1 year2
check_job year2 year1
exit "$failure_count"
