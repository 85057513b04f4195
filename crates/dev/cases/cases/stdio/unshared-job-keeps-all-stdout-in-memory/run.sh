#!/bin/bash
# On hosts that share no file system, rank 0 prints 2 MiB in each of 24 steps, and each is published before the next. The
# memory of its agent must not grow with the published text. With CONTROL=1 the hosts share the directory. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
source "$common_directory/outage_job.sh"
