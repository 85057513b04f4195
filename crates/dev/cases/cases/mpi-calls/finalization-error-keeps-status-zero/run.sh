#!/bin/bash
# The quota is reached after the last epoch: writes to the marker of the job's end fail with EDQUOT.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/fault_mount.sh"
compile_c
[ -n "${CONTROL:-}" ] || export FAULT_PATTERN=' write .*/finished-[0-9a-f]+$' FAULT_ERRNO=122 FAULT_COUNT=1000
mkdir "$work_directory/launch"
run_on_fault_mount "$work_directory/launch" "$respare" run --ranks 2 --checkpoint-interval 200ms -- "$model"
mode=$(stat -c %a "$work_directory/launch/results")
tail -n 2 "$work_directory/launch.stderr"
echo "status=$job_status mode=$mode, expected mode=700 or status=1"
[[ $mode == 700 || $job_status == 1 ]]
