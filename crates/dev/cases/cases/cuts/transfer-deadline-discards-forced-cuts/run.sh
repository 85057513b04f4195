#!/bin/bash
# A long step gets a forced epoch within three intervals, also if the interval exceeds the deadline of a transfer.
# CONTROL=1 has a longer failure timeout, and so a deadline above the interval.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
