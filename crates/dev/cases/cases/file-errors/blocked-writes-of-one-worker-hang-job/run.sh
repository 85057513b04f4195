#!/bin/bash
# The data operations of one worker on the shared file system block, as after its loss of one storage server, and its
# metadata operations work. A spare must replace it. CONTROL=1 blocks all its operations. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
