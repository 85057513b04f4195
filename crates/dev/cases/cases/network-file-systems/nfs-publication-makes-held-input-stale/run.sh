#!/bin/bash
# A rank reads an input that it has removed (VARIANT=rename: renamed). CONTROL=1 keeps the name.
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
NFS_VERSION=${NFS_VERSION:-3} run_nfs_check "${VARIANT:-remove}"
