#!/bin/bash
# An idle spare is cut off until it exits, and the job continues. The job is then killed after it has saved an epoch, and
# before it has published that. The next command must publish it. CONTROL=1 kills the spare instead. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
