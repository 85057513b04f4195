#!/bin/bash
# Two of three voters are drained, and are killed as soon as the event log reports them as drained. The job must
# continue. CONTROL=1 kills them once their agents have exited. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
