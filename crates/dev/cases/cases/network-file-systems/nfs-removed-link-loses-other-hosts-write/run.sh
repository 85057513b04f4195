#!/bin/bash
# A rank removes a hard link that a rank on another host then writes through its descriptor. The other link must get that
# write. With CONTROL=1, the writer removes it.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 "$common_directory/file_operations.c" -o "$model" || exit 2
run_nfs_check
