#!/bin/bash
# All agents start before the job, and the two workers have other variables and another umask than the rest. Both workers of a job
# with regions are replaced. Their ranks must keep those settings. CONTROL=1 replaces no worker. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$include_directory" -I"$common_directory" "$case_directory/../seed-spare-environment-changes-result/model.c" \
    -o "$model" "${link_options[@]}"
source "$common_directory/outage_job.sh"
