#!/bin/bash
# Publications and a restore must keep an output's st_ctime and d_ino, and the time of its directory.
# CONTROL=1 takes no checkpoints and kills no node.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
