#!/bin/bash
# A restore changes which group of a split intercommunicator MPICH orders first in a merge.
# CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
