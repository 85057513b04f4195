#!/bin/bash
# With regions, each step reads a number from an ifstream of /dev/stdin, whose buffer holds all of the input. After a restore
# the sum must be right, or the job must refuse the stream. With CONTROL=1 no node dies.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
mpicxx.mpich -O1 -w -fpermissive -I"$include_directory" -I"$common_directory" "$case_directory/model.cpp" -o "$model" "${link_options[@]}" || exit 2
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
