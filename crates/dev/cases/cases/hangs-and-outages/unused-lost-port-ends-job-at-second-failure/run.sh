#!/bin/bash
# A network that neither MPI nor the agents use is down on all hosts. A rank crashes, the job restarts it and computes, and then a rank
# is killed. The job must recover again. With CONTROL=1 that network stays up. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
