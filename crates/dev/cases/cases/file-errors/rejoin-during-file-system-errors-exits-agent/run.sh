#!/bin/bash
# A worker that is replaced for errors of its mount must rejoin as a spare once they have ended.
# CONTROL=1 pauses the worker instead. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
