#!/bin/bash
# Under mpiexec, ranks that never initialize MPI ask for RESPARE_OUTPUT_CREATE | RESPARE_OUTPUT_SHARED, which must
# replace a longer, older file, also under Hydra and without `flock` or extended attributes. With CONTROL=1 there is no such file.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
