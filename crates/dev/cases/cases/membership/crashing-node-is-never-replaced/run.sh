#!/bin/bash
# The ranks of one host get SIGBUS, and a spare must replace it at the second crash. CONTROL=1 injects no fault.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
