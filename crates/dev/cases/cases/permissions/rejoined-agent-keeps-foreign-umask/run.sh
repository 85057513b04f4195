#!/bin/bash
# A spare replaces a worker with umask 002, is fenced during a pause, and rejoins. It then replaces a worker with umask 077, which is
# also its own. That worker's file must stay private. CONTROL=1 gives all agents umask 077. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$include_directory" -I"$common_directory" "$case_directory/../../membership/seed-spare-environment-changes-result/model.c" \
    -o "$model" "${link_options[@]}"
source "$common_directory/outage_job.sh"
