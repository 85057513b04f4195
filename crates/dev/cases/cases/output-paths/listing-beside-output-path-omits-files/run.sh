#!/bin/bash
# A rank lists the directory of an output path, which stands for the directory of the name. CONTROL=1 lists the latter.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
