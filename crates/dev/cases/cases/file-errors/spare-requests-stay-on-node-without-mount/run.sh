#!/bin/bash
# The node that runs --spare-command has no ranks, and loses the shared file system. Another node must request the next
# spare. CONTROL=1 omits that fault. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
