#!/bin/bash
# The program creates and locks an empty file, and holds the lock at a cut. Another process creates and locks it before the
# publication. The job must stop before its guarded changes. CONTROL=1 writes a byte to the other process's file.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
echo header > blocker
hold_publication blocker
close_gate 1
start_job --ranks 1 --checkpoint-interval 300ms --failure-timeout 5s -- "$model"
wait_for_held_publication
[ ! -e lock ] || { echo "INVALID CASE: lock was published before blocker"; exit 2; }
exec 5>> lock
flock --nonblock 5 || exit 2
[ -z "${CONTROL:-}" ] || echo >&5
release_publication
open_gates
variant=lock status=0
wait "$launcher_pid" || status=$?
check_value "$status $(ls | paste -sd ' ')" '1 blocker lock'
[ "$failure_count" = 0 ]
