#!/bin/bash
# Threads call MPI_Gatherv concurrently, each on its own communicator. CONTROL=1 sends under 64 KiB per rank.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
