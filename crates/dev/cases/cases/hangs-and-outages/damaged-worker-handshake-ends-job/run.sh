#!/bin/bash
# The link from worker 1 to worker 0 damages all but the shortest packets, while all other links work. The job must replace one of
# the two nodes and succeed. CONTROL=1 drops those packets instead. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
