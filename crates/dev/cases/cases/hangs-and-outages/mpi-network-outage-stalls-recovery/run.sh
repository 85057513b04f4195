#!/bin/bash
# All switch ports of MPI's network go down, and the job must wait for them. CONTROL=1 injects no fault.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
