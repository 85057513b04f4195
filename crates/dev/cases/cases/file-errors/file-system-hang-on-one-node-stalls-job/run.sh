#!/bin/bash
# The file system blocks all calls of one worker, and a spare must replace it. CONTROL=1 injects no fault.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
