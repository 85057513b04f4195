#!/bin/bash
# The firewall of worker 0 answers the packets of worker 1 with TCP resets, while all other links work. The job must replace one of
# the two nodes and succeed. CONTROL=1 drops those packets instead. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
