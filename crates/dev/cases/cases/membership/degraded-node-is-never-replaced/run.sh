#!/bin/bash
# One worker after the other slows the job without making it fail, and must be drained. CONTROL=1 injects no fault.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
for faults in ${FAULTS:-loss,rate flapping,stops}; do
    (
        export FAULTS=$faults
        work_directory+=/$faults
        mkdir "$work_directory"
        source "$common_directory/outage_job.sh"
    ) || exit
done
