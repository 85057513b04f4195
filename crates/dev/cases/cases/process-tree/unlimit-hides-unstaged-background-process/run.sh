#!/bin/bash
# With --no-stage-relative-paths, which has no seccomp filter, a rank leaves a command in the background that resets
# RLIMIT_LOCKS. Cuts must be refused while it runs. CONTROL=1 leaves the limit alone.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
