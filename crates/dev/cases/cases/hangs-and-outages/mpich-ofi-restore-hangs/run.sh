#!/bin/bash
# With images and MPICH 5 over libfabric's TCP, each restore after a node kill must complete. The hang is a race,
# so the case repeats the kill. CONTROL=1 uses UCX.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
