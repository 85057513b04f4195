#!/bin/bash
# A network that the job does not use is down on all hosts, and a rank crashes twice within one interval. The restart after the
# first crash has shown that MPI works, so the job must survive the second. CONTROL=1 keeps that network up. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
