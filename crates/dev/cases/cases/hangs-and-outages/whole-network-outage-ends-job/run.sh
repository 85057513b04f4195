#!/bin/bash
# No host reaches any other, and the agents must wait 30 minutes by default. CONTROL=1 injects no fault.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
