#!/bin/bash
# With regions, the user rebuilds a wrapped program during its initialization. A worker dies later, and the restore must run the
# first version. CONTROL=1 rebuilds it after the second epoch.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
