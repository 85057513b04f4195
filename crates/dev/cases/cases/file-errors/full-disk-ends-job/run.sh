#!/bin/bash
# The disk is full until the user frees space, and the job must wait for that. CONTROL=1 injects no fault.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
