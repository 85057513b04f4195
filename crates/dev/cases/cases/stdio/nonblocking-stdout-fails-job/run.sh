#!/bin/bash
# CONTROL=1 uses a blocking pipe.
source "$(dirname "$0")/../../common/common.sh"
compile_c
python3 "$case_directory/check.py" "$respare" "$model" "$work_directory"
