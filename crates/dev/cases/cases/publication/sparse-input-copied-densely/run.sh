#!/bin/bash
# Updating a sparse file of 1 GiB must succeed on a file system of 256 MiB. CONTROL=1 uses a file of 1 MiB. Needs root.
[ -n "${HAS_MOUNT_NAMESPACE:-}" ] || HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
file_size=${FILE_SIZE:-1G}
[ -z "${CONTROL:-}" ] || file_size=1M

update_sparse_file() {
    mkdir launch && mount -t tmpfs -o size=256M tmpfs launch && cd launch
    truncate -s "$file_size" field
    timeout -s INT -k 5 40 "$@" "$model" > /dev/null
    echo "status=$? is_allocation_below_2MiB=$(($(du -k field | cut -f1) < 2048))"
    cd .. && umount --lazy launch
}
compare_launchers sparse_file update_sparse_file
exit $((failure_count > 0))
