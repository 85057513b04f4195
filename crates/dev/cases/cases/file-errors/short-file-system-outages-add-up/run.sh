#!/bin/bash
# Two outages of the shared file system, each shorter than --unrecoverable-timeout, fall in one checkpoint interval.
# The job must survive both. CONTROL=1 omits the first. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
