#!/bin/bash
# Under regions, a message of a static MPI that crosses a checkpoint is lost in a restore, and the job succeeds.
# CONTROL=1 links the shared library, with which the job ends at its first checkpoint.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
