#!/bin/bash
# The publishing node is replaced just before it renames over a file that is open on its host, and returns after its
# successor has published a later version. VARIANTS selects among the faults of check.py. CONTROL=1 opens no file.
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
cc -shared -fPIC "$case_directory/stop_at_rename.c" -o "$work_directory/stop_at_rename.so" || exit 2
guest_options=(--file "$work_directory/stop_at_rename.so")
NFS_VERSION=${NFS_VERSION:-3} run_nfs_check "${VARIANTS:-pause partition retention}"
