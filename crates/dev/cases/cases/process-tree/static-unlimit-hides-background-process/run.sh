#!/bin/bash
# With --no-stage-relative-paths, a rank leaves a static command in the background that resets RLIMIT_LOCKS. Cuts must be
# refused while it runs. With CONTROL=1 it leaves the limit alone.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
cc -static -o "$work_directory/command" "$case_directory/command.c"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
