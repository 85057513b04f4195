#!/bin/bash
# A wrapper script raises its soft resource limits to the hard ones, as the `unlimit` of csh does for an ordinary user.
# CONTROL=1 raises only the limit of the stack. The cut takes unrelated processes for members, so run this in a PID namespace.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
