#!/bin/bash
# Under regions, a late and an early message with one tag on two communicators must be refused, and
# collective and one-sided operations that complete within their step must be accepted.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
