#!/bin/bash
# The file system returns EIO to all hosts, and the job must wait for it. CONTROL=1 injects no fault.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
