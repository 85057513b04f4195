#!/bin/bash
# MPICH's MPI_Abort on a communicator other than MPI_COMM_WORLD calls exit, which flushes the program's files.
# CONTROL=1 ends the rank with `stop 7` instead.
. "$(dirname "$0")/../../common/common.sh"
variant=$([ -n "${CONTROL:-}" ] && echo stop || echo abort)
mpiexec=(mpiexec.mpich)
(cd "$work_directory" && mpif90.mpich -O1 "$case_directory/model.f90" -o "$model")

run_model() {
    timeout -s INT -k 5 40 "$@" "$model" "$variant" > /dev/null
    echo "line_count=$(wc -l < ocean.log) last_line=[$(tail -n 1 ocean.log)]"
}

compare_launchers ocean.log run_model
[ "$failure_count" = 0 ]
