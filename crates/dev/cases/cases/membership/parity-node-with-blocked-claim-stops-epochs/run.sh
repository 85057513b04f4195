#!/bin/bash
# An agent joins from a host on which its claim of the shared directory blocks, and becomes a parity node. The job must go on
# saving epochs. CONTROL=1 omits that fault. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
