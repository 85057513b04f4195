#!/bin/bash
# All agents get SIGTERM during an outage of their network, which ends 4 s later. The program must get the signal, and
# write its restart. CONTROL=1 sends it when the outage ends. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$work_directory/restart_writer"
source "$common_directory/outage_job.sh"
