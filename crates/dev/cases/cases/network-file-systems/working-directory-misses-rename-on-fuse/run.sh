#!/bin/bash
# On FUSE, the user renames a published directory that the program has created and entered. Later files must appear in the
# renamed directory. CONTROL=1 renames it after the job. Needs the permission to mount.
# shellcheck disable=SC1091,SC2154,SC2034,SC2016
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount --pid --fork --kill-child --mount-proc "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mpicc.openmpi -O1 "$common_directory/file_operations.c" -o "$model"
source "$common_directory/lock_mount.sh"
printf '%s\n' '0 mkdir experiment' '0 chdir experiment' '0 put first wc 0 3 1' 'await 1' '0 put second wc 0 3 2' > operations
cd launch || exit 2
start_job --ranks 1 --checkpoint-interval 200ms --failure-timeout 20s -- "$model" "$work_directory"/{operations,release}
wait_until test -e experiment/first
wait_for_new_epochs 2
[ -n "${CONTROL:-}" ] || mv experiment experiment.1
echo > ../release
wait "$launcher_pid" || { tail -n 1 ../stderr; exit 2; }
[ -z "${CONTROL:-}" ] || mv experiment experiment.1
variant=files
check_value "$(echo experiment*/*)" "experiment.1/first experiment.1/second"
[ "$failure_count" = 0 ]
