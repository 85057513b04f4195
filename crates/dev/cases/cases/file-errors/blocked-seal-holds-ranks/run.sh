#!/bin/bash
# The file system blocks while a blocking epoch is sealed, and the ranks must compute on. CONTROL=1 injects no fault.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
