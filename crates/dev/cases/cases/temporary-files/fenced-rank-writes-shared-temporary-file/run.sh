#!/bin/bash
# The hosts share TMPDIR, in which each rank keeps a scratch file. A worker's packet filter resets all incoming connections. Its rank
# must not append to that file beside its successor. CONTROL=1 drops those packets instead. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$model"
source "$common_directory/outage_job.sh"
