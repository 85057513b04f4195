#!/bin/bash
# The host of worker 0 loses power on NFS 4.1. With CONTROL=1 the server grants no delegations.
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
run_nfs_check 40
