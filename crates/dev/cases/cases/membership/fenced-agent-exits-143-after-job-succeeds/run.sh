#!/bin/bash
# K34: all agents get SIGTERM, the program stops cleanly with status 0, and one agent was paused and fenced meanwhile.
# That agent exits with 143, so `srun respare agent` would fail. CONTROL=1 pauses no agent.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
