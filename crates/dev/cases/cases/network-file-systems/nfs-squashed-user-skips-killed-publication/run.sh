#!/bin/bash
# root runs jobs on an NFS export with root_squash, the default. One is killed while it publishes a saved epoch, and the next
# must complete that epoch before it starts its program. With CONTROL=1, an unprivileged user runs both. Needs QEMU.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/shell_commands.c" -o "$model"
guest_options=(--file="$common_directory/hold_lease.py")
NFS_VERSION=3 run_nfs_check
