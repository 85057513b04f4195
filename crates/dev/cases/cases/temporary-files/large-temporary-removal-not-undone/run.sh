#!/bin/bash
# A wrapper consumes a temporary file of 257 MiB that an earlier job has left. The repeated wrapper must find it again.
# With CONTROL=1 the file has 1 MiB.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
