#!/bin/bash
# With --parity 1, one host crashes during a network outage of 3.5 s, and the coordinator's port returns last. The job must
# wait for that node, and then recover. With CONTROL=1 another voter's port returns last. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
