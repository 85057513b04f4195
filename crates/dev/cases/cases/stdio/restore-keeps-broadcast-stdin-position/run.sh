#!/bin/bash
# In a Slurm job, each of 3 ranks reads a record of stdin in each step, and the worker of the last dies. With regions they
# read it through /dev/stdin. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
