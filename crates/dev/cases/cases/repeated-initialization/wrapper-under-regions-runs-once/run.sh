#!/bin/bash
# With regions, a restore continues a wrapper from its images, and starts only the program again, as it did at first.
# No line, name or value may be repeated or differ, through two node failures. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
