#!/bin/bash
# The user changes inputs of over 1 MiB that a wrapper has read, and then a node is killed. The job must keep their first
# values. Of a file that is too large for a copy, regions must accept an append and report an edit.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
