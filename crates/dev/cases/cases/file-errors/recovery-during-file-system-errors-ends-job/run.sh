#!/bin/bash
# A worker dies just after the shared file system has begun to return EIO on all hosts. The job must wait for the
# file system, and recover. CONTROL=1 kills the worker only once every node has reported the errors. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
