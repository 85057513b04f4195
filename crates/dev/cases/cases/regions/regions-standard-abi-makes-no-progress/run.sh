#!/bin/bash
# Under regions, a rank that waits in a checkpoint call must deliver its buffered message, also with MPICH 5's
# libmpi_abi.so. CONTROL=1 links to libmpi.so.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
