#!/bin/bash
# One of 7 hosts, an idle spare, lacks the shared mount at the start, and sees an empty directory in its place. The job must
# run without that host, or be refused before it computes. With CONTROL=1 that agent starts after the job. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
source "$common_directory/outage_job.sh"
