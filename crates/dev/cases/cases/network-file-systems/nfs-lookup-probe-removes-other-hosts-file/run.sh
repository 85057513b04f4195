#!/bin/bash
# Ranks call access() on a name that another host creates and renames. With CONTROL=1 they use another name.
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
run_nfs_check
