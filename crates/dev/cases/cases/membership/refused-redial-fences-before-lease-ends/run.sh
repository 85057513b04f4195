#!/bin/bash
# A worker's packet filter resets all incoming connections. Its rank must not write to an unprotected directory after
# its successor has. CONTROL=1 drops those packets instead. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$model"
source "$common_directory/outage_job.sh"
