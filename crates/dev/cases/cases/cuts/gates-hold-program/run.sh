#!/bin/bash
# A program without delays waits at each closed gate. Epochs are saved and restored there, and the result is that of mpiexec.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
