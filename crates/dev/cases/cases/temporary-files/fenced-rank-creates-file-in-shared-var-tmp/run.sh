#!/bin/bash
# The hosts share /var/tmp, which the job has not used. A worker's packet filter resets all incoming connections. Its rank must not
# create its scratch file there beside its successor. FUSE stands for Lustre. CONTROL=1 drops those packets instead. Needs root.
# shellcheck disable=SC1091,SC2154
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount --pid --fork --kill-child --mount-proc "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
source "$common_directory/fault_mount.sh"
cc -O1 -D_GNU_SOURCE "$case_directory/../../network-file-systems/lustre-rewrite-detaches-remote-writer/report_lustre_type.c" -o "$work_directory/report_lustre_type"
mpicc.mpich -O1 "$case_directory/model.c" -o "$model"
mkdir "$work_directory/server"
"$work_directory/fault_file_system" "$work_directory/server" /var/tmp &
is_fuse_mounted() { [ "$(stat -f -c %T /var/tmp)" = fuseblk ]; }
wait_until is_fuse_mounted
"$work_directory/report_lustre_type" unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
