#!/bin/bash
# The launch directory's file system is unmounted lazily and mounted again at once, while each rank appends a line per step
# to its own file. No node is killed. CONTROL=1 omits the remount. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
unshare --mount python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
