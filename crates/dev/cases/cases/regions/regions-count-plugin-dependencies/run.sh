#!/bin/bash
# Under regions, a plugin brings MPI with it, and receives what its dependency, which does not link MPI, sends. Both are
# counted, also without staging. The hooks change neither the order of constructors nor dlerror, and survive a reload.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
