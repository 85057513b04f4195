#!/bin/bash
# Rank 0 or its wrapper script runs a serial tool that calls MPI_Init, without the launcher's PMI variables, so that the tool is a
# singleton. CONTROL=1 clears the tool's whole environment instead.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
