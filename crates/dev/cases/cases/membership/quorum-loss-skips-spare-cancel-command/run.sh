#!/bin/bash
# A job with an open request for a spare loses two of its three voters. --spare-cancel-command must run.
# CONTROL=1 kills two workers that are no voters instead, which also ends the job with status 3. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
