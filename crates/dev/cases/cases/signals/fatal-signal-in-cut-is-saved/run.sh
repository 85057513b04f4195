#!/bin/bash
# One rank gets SIGTERM from `kill` while it is in a cut. The job must roll back and succeed, as it does for that signal
# at any other time. CONTROL=1 sends the signal between two epochs. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$model"
source "$common_directory/outage_job.sh"
