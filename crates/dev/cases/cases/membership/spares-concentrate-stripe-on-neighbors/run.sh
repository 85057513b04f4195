#!/bin/bash
# Two stripes must survive the loss of 4 neighboring hosts, also after spares were used. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
