#!/bin/bash
# Rank 0 writes history files, lists their directory after each, and finally prints that listing. One worker is killed.
# CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
