#!/bin/bash
# One worker's agent gets SIGTERM, and the only parity node dies before that worker is drained. The signal must not reach
# the ranks. CONTROL=1 kills the parity node after the drain. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
