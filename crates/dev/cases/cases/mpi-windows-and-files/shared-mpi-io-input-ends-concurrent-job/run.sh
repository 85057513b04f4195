#!/bin/bash
# Two jobs only read one input with the MPI-IO of Open MPI, which creates and removes FILE.locktest.RANK beside it at each open.
# It is a race, so the jobs open the file in every step, for up to 3 rounds. CONTROL=1 gives each job its own copy of the input.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
