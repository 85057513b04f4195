#!/bin/bash
# With regions, the initialization reads a number after respare_restore, and steps write its successors. A counter needs the
# last version and a parameter the first, and their calls are the same, so the job must stop. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
