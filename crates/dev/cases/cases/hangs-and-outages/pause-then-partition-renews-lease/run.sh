#!/bin/bash
# A paused worker is replaced, and continues while it is cut off. Its rank may complete one call, and must not write to an
# unprotected directory after that. CONTROL=1 continues it without the partition. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$model"
source "$common_directory/outage_job.sh"
