#!/bin/bash
# K11: the number of SIGUSR2 that each rank gets depends on the arrival times and the clocks of the agents.
# CONTROL=1 sends one broadcast to agents whose clocks agree.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
