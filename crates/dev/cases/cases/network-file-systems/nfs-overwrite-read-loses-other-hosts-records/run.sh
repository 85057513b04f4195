#!/bin/bash
# Two NFS clients write disjoint records of one preallocated file. CONTROL=1 aligns the records to pages.
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
run_nfs_check
