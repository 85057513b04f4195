#!/bin/bash
# MPI's network forwards nothing while its links stay up, and the job must wait. CONTROL=1 injects no fault.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
