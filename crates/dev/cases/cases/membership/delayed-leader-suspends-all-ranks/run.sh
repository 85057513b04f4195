#!/bin/bash
# The link of the leader's host gets a round-trip time of half the failure timeout, and loses nothing. The ranks must
# continue, with that leader or with another. CONTROL=1 forwards the frames without a delay. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model"
source "$common_directory/outage_job.sh"
