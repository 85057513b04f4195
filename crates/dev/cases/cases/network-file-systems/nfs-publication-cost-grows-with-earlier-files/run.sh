#!/bin/bash
# On NFS, the directory listings that 10 new files cause must not grow with the files that the job has published before, in
# other directories. With CONTROL=1, the job writes no file between the two measurements.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$model"
run_nfs_check
