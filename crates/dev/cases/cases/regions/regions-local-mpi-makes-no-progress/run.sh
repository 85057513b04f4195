#!/bin/bash
# Under regions, a rank that waits in a checkpoint call must deliver its buffered message, also if a local dlopen has
# loaded MPI. CONTROL=1 loads it with RTLD_GLOBAL.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
