#!/bin/bash
# An agent starts after its job, and its switch port forwards nothing for 12 s. It must then become a spare.
# CONTROL=1 starts it once the port forwards. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
