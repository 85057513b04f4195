#!/bin/bash
# `respare status` must not list a drained node under Failures. CONTROL=1 drains none.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
