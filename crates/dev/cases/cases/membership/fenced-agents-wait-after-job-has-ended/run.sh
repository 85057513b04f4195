#!/bin/bash
# Two seeds are paused and fenced, and continue after the job has succeeded. Both agents must exit with its status.
# CONTROL=1 kills one of them instead. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
