#!/bin/bash
# One wrapper does not start its program, and the job must name that host. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
