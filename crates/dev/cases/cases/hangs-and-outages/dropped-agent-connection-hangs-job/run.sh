#!/bin/bash
# The network silently drops one established connection between two workers' agents, as a firewall does that has forgotten it.
# New connections work. The job must save another epoch and succeed. CONTROL=1 resets that connection instead. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
