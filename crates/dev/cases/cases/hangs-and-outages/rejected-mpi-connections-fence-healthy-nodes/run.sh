#!/bin/bash
# The firewall of worker 1 rejects TCP on MPI's network, while the agents' network works. The job must replace that worker and succeed.
# CONTROL=1 kills that worker instead. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
