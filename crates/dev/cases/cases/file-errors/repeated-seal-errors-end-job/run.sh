#!/bin/bash
# Seals fail more often than ranks may crash, which the probe misses. CONTROL=1 injects no fault.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
