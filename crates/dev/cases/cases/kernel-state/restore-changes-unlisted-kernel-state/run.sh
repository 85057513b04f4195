#!/bin/bash
# Publications and a restore must keep an output's time, inode numbers, mlock, holes and F_SETSIG.
# CONTROL=1 takes no checkpoints and kills no node.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
