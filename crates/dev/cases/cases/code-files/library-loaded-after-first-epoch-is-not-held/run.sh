#!/bin/bash
# A rank loads a plugin after the first epoch. The user rebuilds it, and a node dies before the next epoch. The job must
# continue with the first version. With CONTROL=1 the rank loads it at its start.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
