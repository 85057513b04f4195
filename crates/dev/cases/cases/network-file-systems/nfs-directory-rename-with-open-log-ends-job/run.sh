#!/bin/bash
# On NFS, rank 0 renames the directory of a log that a rank on another host holds open across a checkpoint. The job must succeed
# with the whole log, as under mpiexec. With CONTROL=1, the writer renames the directory.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 "$common_directory/file_operations.c" -o "$model"
run_nfs_check
