#!/bin/bash
# All agents get SIGTERM while one worker's mount returns EIO, and two spares are idle. The program must get the signal,
# and write its restart. CONTROL=1 sends it once that worker has been replaced. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$work_directory/restart_writer"
source "$common_directory/outage_job.sh"
