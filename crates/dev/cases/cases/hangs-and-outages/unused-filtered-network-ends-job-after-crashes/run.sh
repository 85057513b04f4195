#!/bin/bash
# The firewall of two workers begins to reject TCP on a network that the job does not use. Ranks of three other workers then crash once
# each. The job must succeed. CONTROL=1 omits the firewall. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
