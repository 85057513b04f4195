#!/bin/bash
# On FUSE, the user replaces the program's working directory with another one, and a rank crashes.
# The restored program must read the input of its own directory, or the job must fail. With CONTROL=1 no rank crashes.
# Needs the permission to mount.
# shellcheck disable=SC1091,SC2154,SC2034,SC2016
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount --pid --fork --kill-child --mount-proc "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mpicc.openmpi -O1 "$common_directory/file_operations.c" -o "$model"
source "$common_directory/lock_mount.sh"
cd launch || exit 2
mkdir experiment
printf '%s\n' '0 chdir experiment' 'await 1' '0 sh cat input > result' > ../operations
echo first > experiment/input
start_job --ranks 1 --checkpoint-interval 500ms --failure-timeout 20s -- "$model" "$work_directory"/{operations,release}
wait_until grep -q '^2: await 1' ../stderr
# The node is paused first, so that no epoch falls between the user's change and the crash.
kill -STOP -- "${agent_pids[@]/#/-}"
mv experiment experiment.1
mkdir experiment
echo second > experiment/input
[ -n "${CONTROL:-}" ] || kill_first_rank
kill -CONT -- "${agent_pids[@]/#/-}"
echo > ../release
variant=result
! wait "$launcher_pid" || check_value "$(cat experiment*/result)" first
[ "$failure_count" = 0 ]
