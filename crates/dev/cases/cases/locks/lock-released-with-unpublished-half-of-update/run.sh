#!/bin/bash
# The program holds an flock on a file across a published epoch, in which it has written the first half of an update. It
# writes the second half and unlocks. The next holder must read both halves. CONTROL=1 runs it under mpiexec.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
