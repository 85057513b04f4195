#!/bin/bash
# A host is cut off as it writes to an --events file on NFS, and returns after another job has written its events there.
# All lines must be whole. CONTROL=1 cuts no host off. Needs QEMU.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/../nfs-agents-overwrite-event-log/model.c" -o "$model" || exit 2
NFS_VERSION=3 run_nfs_check
