#!/bin/bash
# A job is killed after one of its hosts has lost power (NFS 4.1). With CONTROL=1 no host loses power.
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
run_nfs_check
