#!/bin/bash
# With regions, a model reads a counter file after respare_restore, and a step has rewritten it once before a worker dies.
# CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
