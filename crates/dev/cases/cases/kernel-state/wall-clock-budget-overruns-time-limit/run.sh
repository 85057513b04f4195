#!/bin/bash
# After a rollback, the elapsed-time clocks must agree with the calendar, and no saved timeout may have expired. CONTROL=1 kills no worker.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
