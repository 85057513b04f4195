#!/bin/bash
# The workers return from outages of the whole network at different times. The rollbacks for the agents' own pause of
# their ranks must not count as killed ranks. CONTROL=1 reconnects all hosts at once. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
