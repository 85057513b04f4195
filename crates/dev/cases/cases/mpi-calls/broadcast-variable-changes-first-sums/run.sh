#!/bin/bash
# As algorithm-variable-changes-first-sums, with a second variable that selects the broadcast. CONTROL=1 sets neither.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
[ -n "${CONTROL:-}" ] || export MPIR_CVAR_BCAST_POSIX_INTRA_ALGORITHM=mpir
case_directory=$case_directory/../algorithm-variable-changes-first-sums
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
