#!/bin/bash
# A job with an --unprotected-directory saves epochs while an idle rank waits in MPI_Allreduce.
# CONTROL=1 has no such directory.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
