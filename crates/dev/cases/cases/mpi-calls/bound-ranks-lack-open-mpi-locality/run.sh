#!/bin/bash
# Bound Open MPI ranks split MPI_COMM_WORLD by socket and by core, on two nodes. The groups must be those of the binding,
# also after a restore on a spare that binds no rank. CONTROL=1 splits by host instead of by socket.
# shellcheck disable=SC1091,SC2154
if [ -z "${IS_IN_NAMESPACES:-}" ]; then
    IS_IN_NAMESPACES=1 exec unshare --pid --net --fork --mount-proc --kill-child bash "$0" "$@"
fi
. "$(dirname "$0")/../../common/common.sh"
ip link set lo up
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
