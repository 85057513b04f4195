#!/bin/bash
# Every host has a bridge docker0 with the same address, and the agents have no --interface. An Open MPI job must succeed.
# CONTROL=1 omits the bridges. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
source "$common_directory/outage_job.sh"
