#!/bin/bash
# With regions and no shared file system, the user rebuilds a wrapped program. The spare lacks the first version, so a
# restore must stop the job. CONTROL=1 rebuilds nothing.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
