#!/bin/bash
# A rank without MPI calls gets forced cuts, also after it has created its first thread with thrd_create.
# CONTROL=1 uses pthread_create.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
