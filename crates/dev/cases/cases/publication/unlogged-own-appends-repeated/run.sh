#!/bin/bash
# A rank appends to temporary files with `write`, and also in ways that do not pass through that symbol. After a node
# failure, each file must have each of its lines once per step. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
