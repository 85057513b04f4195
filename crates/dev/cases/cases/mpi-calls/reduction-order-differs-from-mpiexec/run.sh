#!/bin/bash
# K9: sums of MPICH 5 have other bits than under mpiexec, under regions or with a threshold that the user has set.
# CONTROL=1 uses images and the default threshold.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
