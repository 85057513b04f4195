#!/bin/bash
# `respare stop` never sets the stop flag while an obstacle refuses the cuts.
. "$(dirname "$0")/../../common/common.sh"
compile_c
python3 "$case_directory/request_stop.py" "$build_directory" "$work_directory/job" "$model"
