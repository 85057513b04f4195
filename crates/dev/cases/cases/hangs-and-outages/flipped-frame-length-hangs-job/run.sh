#!/bin/bash
# One bit flips in transit, past TCP's checksum, in the length of one message between two workers' agents. The job must save
# another epoch and succeed. With CONTROL=1 the bit is in the message's body. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
