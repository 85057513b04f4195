#!/bin/bash
# Under mpiexec, a rank writes PATH.idx beside a RESPARE_OUTPUT_APPEND path in two steps. It must be added to NAME.idx.
# CONTROL=1 runs under respare.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
