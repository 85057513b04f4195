#!/bin/bash
# With regions, behind a wrapper without an image, a restart writer prints through a duplicate of stdout. Its lines must be
# discarded. CONTROL=1 has no wrapper.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
