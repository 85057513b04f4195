#!/bin/bash
# On NFS, rank 0 renames a log that a rank on another host holds open, and writes again after a checkpoint. The renamed log must
# get both writes. With CONTROL=1, the writer renames it.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 "$common_directory/file_operations.c" -o "$model"
run_nfs_check
