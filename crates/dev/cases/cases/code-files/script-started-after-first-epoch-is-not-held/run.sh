#!/bin/bash
# A wrapper starts a helper script after the first epoch. The user replaces that script, and a node dies before the next
# epoch. With CONTROL=1 the helper starts with the wrapper.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
