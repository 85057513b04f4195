#!/bin/bash
# Once it gets a lock, a background process of the wrapper appends to the wrapper's mktemp file and then to a log. In the
# repeated wrapper, it gets the lock only after the program's end. Each file must have one line. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
