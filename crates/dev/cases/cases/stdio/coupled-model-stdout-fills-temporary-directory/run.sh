#!/bin/bash
# A coupled model makes its collectives on split communicators, and rank 1 prints 96 MB. $TMPDIR has 16 MB.
# All of stdout must be printed. CONTROL=1 makes the collectives on MPI_COMM_WORLD. Needs root.
# shellcheck disable=SC1091,SC2154
[ -n "${IS_IN_MOUNT_NAMESPACE:-}" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
