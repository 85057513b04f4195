#!/bin/bash
# A wrapper script runs a second one, which has a trap for the forwarded signal. That trap must run, also after a recovery.
# CONTROL=1 has only the inner script.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
