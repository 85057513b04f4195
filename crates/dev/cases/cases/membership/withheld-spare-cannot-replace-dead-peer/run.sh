#!/bin/bash
# A worker is fenced for a broken link, and rejoins as the only spare. When the other end of that link dies, the spare
# must replace it. CONTROL=1 repairs the link before that death. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
