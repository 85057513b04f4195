#!/bin/bash
# Another process rewrites a file whose new version is saved and waits for a slow publication. Worker 0's host then shuts
# down. The job must end with status 1 and keep the program's version. CONTROL=1 kills that host instead. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
cc -O1 -D_GNU_SOURCE "$common_directory/fault_file_system.c" -o "$work_directory/fault_file_system" -I/usr/include/fuse3 -lfuse3
source "$common_directory/outage_job.sh"
