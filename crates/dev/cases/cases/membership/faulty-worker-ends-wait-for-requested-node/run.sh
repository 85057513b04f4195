#!/bin/bash
# The RAM directory of a worker is full when no spare or parity node is left. The job must wait for the node that it
# has requested. CONTROL=1 kills that worker instead. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
