#!/bin/bash
# A rank that writes files is no suspect of a hang, whichever of its threads writes them.
# CONTROL=1 writes in the main thread.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
