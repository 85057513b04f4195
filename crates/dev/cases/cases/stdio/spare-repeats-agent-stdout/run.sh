#!/bin/bash
# Under `respare agent`, a worker dies after it has printed the stdout of a saved epoch. All agents together must print each line once.
# CONTROL=1 kills no worker. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
source "$common_directory/outage_job.sh"
