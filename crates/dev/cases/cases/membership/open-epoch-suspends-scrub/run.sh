#!/bin/bash
# No scrub runs while an epoch waits for the end of a long step, so a corrupt parity shard and one later crash end the job.
# CONTROL=1 opens no epoch during that step.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
