#!/bin/bash
# The model completes a restart while its published history file is open. The job then gets SIGTERM, and SIGKILL 2 s later.
# The file system reads 100 MB/s. CONTROL=1 has a history of 1 MiB instead of 384 MiB. Needs root and FUSE.
# shellcheck disable=SC1091,SC2154
[ -n "${IS_IN_NAMESPACES:-}" ] || IS_IN_NAMESPACES=1 exec unshare --pid --mount --fork --kill-child --mount-proc bash "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
# shellcheck disable=SC2046
cc -O1 -D_GNU_SOURCE -D_FILE_OFFSET_BITS=64 -include "$case_directory/slow_read.h" "$common_directory/fault_file_system.c" \
    -o "$work_directory/slow_file_system" $(pkg-config --cflags --libs fuse3)
mkdir "$work_directory"/{backing,mount,triggers}
FAULT_TRIGGERS=$work_directory/triggers "$work_directory/slow_file_system" "$work_directory/backing" "$work_directory/mount" &
wait_until mountpoint -q "$work_directory/mount"
count_failure python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$work_directory/mount/launch" "$model"
umount --lazy "$work_directory/mount"
[ "$failure_count" = 0 ]
