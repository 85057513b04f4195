#!/bin/bash
# With regions, a wrapper changes files beside its program, exports a new name, or holds a file that a step renames.
# After a restore the job must have the right files, or stop before it publishes others. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
