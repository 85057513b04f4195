#!/bin/bash
# As restore-misses-edit-of-temporary-mpi-io-input, with an input of 20 MiB. CONTROL=1 changes the first block too.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
case_directory=$case_directory/../restore-misses-edit-of-temporary-mpi-io-input
INPUT_MEBIBYTES=20 python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
