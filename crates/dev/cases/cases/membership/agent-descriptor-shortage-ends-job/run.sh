#!/bin/bash
# One worker's agent cannot open a descriptor for 2 s. The job has spares, and must finish with the right files.
# CONTROL=1 leaves its limit unchanged.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
