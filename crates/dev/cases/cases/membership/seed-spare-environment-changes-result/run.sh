#!/bin/bash
# An agent joins through --seeds with another environment and umask, and replaces a worker of a job with regions.
# The job must refuse it, or give the result of its own environment. CONTROL=1 joins with --join. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
compile_c
source "$common_directory/outage_job.sh"
