#!/bin/bash
# An agent is killed while it holds the lock of an --events file on NFS, and several others time out at once. Only one
# of them may get the lock, so that no line is overwritten. CONTROL=1 kills no agent. Needs QEMU.
# shellcheck disable=SC1091,SC2154,SC2034
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/../../network-file-systems/nfs-agents-overwrite-event-log/model.c" -o "$model" || exit 2
cc -shared -fPIC "$case_directory/delay_requests.c" -o "$work_directory/delay_requests.so"
guest_options=(--file "$work_directory/delay_requests.so")
NFS_VERSION=3 run_nfs_check
