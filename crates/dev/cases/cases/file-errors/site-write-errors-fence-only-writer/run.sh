#!/bin/bash
# Every write to the shared file system fails on all hosts for 40 failure timeouts, and only rank 0 writes. No node may be
# fenced. CONTROL=1 makes all other operations fail too. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
