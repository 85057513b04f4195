#!/bin/bash
# Another process replaces a temporary input that is open with MPI-IO. Both differ between the blocks that a restore compares, and a node dies.
# The job must read the first version, or stop with its name. CONTROL=1 changes the first block too.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
