#!/bin/bash
# One MPI_Bcast that is slow, but moves data throughout, is no deadlock. CONTROL=1 has a link of 2 MiB/s instead of 0.5.
. "$(dirname "$0")/../../common/common.sh"
unshare --net python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
