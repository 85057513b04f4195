#!/bin/bash
# The network interface of one worker damages, past TCP's checksum, a message between the workers' agents in each epoch. A node must be
# replaced, as for damaged transfers. With CONTROL=1 it damages only one message. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
