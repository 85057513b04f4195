#!/bin/bash
# A rank that always crashes behind a wrapper script must end the job with the wrapper's status. CONTROL=1 has no wrapper.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
