#!/bin/bash
# An unprivileged program makes its open MPI-IO output read-only, and continues to write it. CONTROL=1 omits the chmod.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
chown 65534:65534 "$work_directory" || exit 2
status=0
HOME=$work_directory setpriv --reuid 65534 --regid 65534 --clear-groups /usr/bin/python3 "$common_directory/compare_runs.py" \
    "$build_directory" "$work_directory/runs" --mpi mpich --kill-steps 20 --command "$model" || status=$?
[ "$status" != 1 ] || echo "the restore cannot reopen a read-only MPI-IO file"
exit "$status"
