#!/bin/bash
# A rank reads a file that another host has renamed (VARIANT=remove: removed). CONTROL=1 kills no node.
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
run_nfs_check "${VARIANT:-rename}"
