#!/bin/bash
# A take-over has the same options as the first command, and so the same --events file, on NFS. The two commands have
# separate client caches, as two batch hosts do. CONTROL=1 gives both one client. Needs QEMU.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model"
run_nfs_check
