#!/bin/bash
# The agents append their stdout to job.log in the launch directory. That disk is full until the job waits for space, and
# the user then frees some. A job that succeeds must have all lines there. With CONTROL=1 job.log is on another disk. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
source "$common_directory/outage_job.sh"
