#!/bin/bash
# For 8 s, the packet filters of all hosts reject each other's packets. Every agent is alive, so the job must continue
# afterwards. CONTROL=1 drops those packets instead. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
