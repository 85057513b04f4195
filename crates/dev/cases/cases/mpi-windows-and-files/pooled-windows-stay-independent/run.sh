#!/bin/bash
# With MPICH, windows of one communicator share a private communicator and a window of lock counters. Their locks and
# epochs stay independent, in reused slots and through a restore. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
