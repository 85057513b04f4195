#!/bin/bash
# Under mpiexec, a message crosses the ranks' calls of respare_finalize. With CONTROL=1 it precedes them.
# shellcheck disable=SC1091,SC2119,SC2154
source "$(dirname "$0")/../../common/common.sh"
compile_c
cd "$work_directory" || exit 2
timeout 20 "${mpiexec[@]}" -n 2 "$model" < /dev/null || { echo "expected status 0; got $?"; exit 1; }
