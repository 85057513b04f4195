#!/bin/bash
# The whole network is down until the agents have paused their ranks, and the shared file system returns EIO meanwhile. Then both
# work again, and the job must continue. With CONTROL=1 the network stays up. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
