#!/bin/bash
# The program holds a lock that does not wait across an epoch, completes its file, and creates a ready marker. A reader that
# starts at that marker, in the middle of the publication, must get the lock at once. CONTROL=1 reads after the publication.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
printf 'old old' > record
echo header > blocker
close_gate 1
export GATE_FILE_2=$work_directory/last-gate
touch "$GATE_FILE_2"
hold_publication blocker
start_job --ranks 1 --checkpoint-interval 3s --failure-timeout 10s -- "$model"
wait_until grep -q 'new old' record
open_gates
wait_for_held_publication
[ -e ready ] || exit 2
[ -z "${CONTROL:-}" ] || { release_publication; rm "$GATE_FILE_2"; wait "$launcher_pid"; }
variant='record at the marker'
check_value "$(flock --nonblock record cat record)" 'new new'
[ -n "${CONTROL:-}" ] || { release_publication; rm "$GATE_FILE_2"; wait "$launcher_pid"; }
[ "$failure_count" = 0 ]
