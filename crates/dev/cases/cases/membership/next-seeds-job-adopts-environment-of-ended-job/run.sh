#!/bin/bash
# Each host runs two jobs in sequence with the same --seeds, and with another value of STAGE. The file system delays the first
# job's finished marker, so one host starts its next agent before that exists. Both jobs must succeed.
# CONTROL=1 starts that agent after the marker. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/fault_mount.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
source "$common_directory/outage_job.sh"
