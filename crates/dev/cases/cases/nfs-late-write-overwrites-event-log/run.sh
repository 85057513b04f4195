#!/bin/bash
# A spare's host is cut off from the NFS server during its first write to the shared --events file, and returns two epochs
# later. The other hosts' lines must stay. CONTROL=1 cuts no host off.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../common/common.sh"
source "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 -DSTEP_COUNT=100000 -I"$common_directory" "$case_directory/../first-of-two-seeds-down-refuses-job/model.c" -o "$model"
NFS_VERSION=3 run_nfs_check
