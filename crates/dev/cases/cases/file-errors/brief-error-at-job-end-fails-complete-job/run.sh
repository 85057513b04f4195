#!/bin/bash
# The shared file system returns EIO for 8 s, from the moment at which the job records its end. All agents must exit
# with status 0. CONTROL=1 omits that fault. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
