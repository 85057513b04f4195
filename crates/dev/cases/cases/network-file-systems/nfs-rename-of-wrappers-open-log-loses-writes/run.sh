#!/bin/bash
# On NFS, the `tee` of rank 0's wrapper holds `log` open, while rank 1, on another host, renames it. The renamed log must get the
# line that rank 0 prints after the next checkpoint. With CONTROL=1, rank 0 renames it.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 "$common_directory/file_operations.c" -o "$model"
run_nfs_check
