#!/bin/bash
# A program reads its CPU time through the clock of clock_getcpuclockid, and a worker dies.
# CONTROL=1 reads CLOCK_PROCESS_CPUTIME_ID.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
