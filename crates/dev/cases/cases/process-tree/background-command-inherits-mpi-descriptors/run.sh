#!/bin/bash
# Behind a wrapper script, rank 0 leaves a command in the background, which inherits the descriptors of MPI.
# CONTROL=1 closes all but the standard descriptors in that command.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
