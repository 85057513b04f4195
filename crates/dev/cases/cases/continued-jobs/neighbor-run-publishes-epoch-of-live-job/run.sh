#!/bin/bash
# The network of a job on NFS is down while it encodes an epoch, and another host runs an independent job in the same launch
# directory. The first job must resume after the outage. CONTROL=1 starts no second job. Needs QEMU.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model"
run_nfs_check
