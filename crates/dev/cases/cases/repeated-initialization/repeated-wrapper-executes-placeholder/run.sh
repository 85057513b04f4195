#!/bin/bash
# A wrapper executes or loads a large file outside the launch directory, and the job later replaces that file with an equal
# copy. After a crash the repeated wrapper must not get a file of zeros. CONTROL=1 leaves out the replacement.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
