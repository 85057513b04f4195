#!/bin/bash
# The file system blocks before an epoch is due, and the ranks must compute on. CONTROL=1 injects no fault.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
