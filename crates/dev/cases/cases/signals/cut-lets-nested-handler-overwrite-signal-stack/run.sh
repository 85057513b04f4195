#!/bin/bash
# A handler on the alternate signal stack calls MPI to write the restart. A timer's handler, which also has SA_ONSTACK,
# must nest below it, also during a cut. CONTROL=1 installs the timer's handler without SA_ONSTACK.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
