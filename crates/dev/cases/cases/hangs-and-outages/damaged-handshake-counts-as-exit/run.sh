#!/bin/bash
# For up to 20 s, the switch of the agents' network damages one byte of each TCP segment, past TCP's checksum. No agent has exited, so the
# job must wait and continue. With CONTROL=1 the switch drops those segments. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
