#!/bin/bash
# MPICH 4 and 5 have different rules for the first group in a merge of a derived intercommunicator.
# A restore keeps the result of each. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
