#!/bin/bash
# An inner bash script has a trap for EXIT, and has reset its trap for USR1. A stop signal must not kill it.
# CONTROL=1 never sets the trap for USR1.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
