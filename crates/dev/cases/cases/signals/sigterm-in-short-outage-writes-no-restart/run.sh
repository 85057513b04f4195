#!/bin/bash
# All agents get SIGTERM while the shared file system returns EIO, which ends 1 s later. The program must write its
# restart. CONTROL=1 sends the signal once the outage has ended. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$work_directory/restart_writer"
source "$common_directory/outage_job.sh"
