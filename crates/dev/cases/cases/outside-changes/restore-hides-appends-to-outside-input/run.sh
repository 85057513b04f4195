#!/bin/bash
# Another process appends to an input outside the launch directory.
# After a restore, a wrapper that holds it open must read the appended bytes. CONTROL=1 kills no node.
# The input must not be temporary, so it is below INPUT_PARENT_DIRECTORY (default: the build directory).
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
input_directory=$(mktemp -d -p "${INPUT_PARENT_DIRECTORY:-$build_directory}")
ln -s "$input_directory" "$work_directory/inputs"
status=0
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory" || status=$?
rm -rf "$input_directory"
exit "$status"
