#!/bin/bash
# An agent without a leader stops its ranks with SIGSTOP. That ends a blocking write early, and a wrapper with
# job control continues as if its program had ended. CONTROL=1 pauses no voter.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
