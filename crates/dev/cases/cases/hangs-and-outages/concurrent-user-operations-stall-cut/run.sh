#!/bin/bash
# Two threads of a rank call MPI_Reduce_local with a user operation, while a third communicates. The job must save epochs.
# CONTROL=1 has one such thread.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
