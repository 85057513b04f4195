#!/bin/bash
# A wrapper measures the model with `time`, and the node dies after the model has used 2 s of CPU time. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
