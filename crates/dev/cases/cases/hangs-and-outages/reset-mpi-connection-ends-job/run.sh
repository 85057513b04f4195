#!/bin/bash
# A TCP reset of one MPI connection must roll the job back, not end it.
# CONTROL=1 omits that fault. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpi_directory=${RESPARE_TEST_MPI_DIRECTORY:-/opt/respare-test-mpi}/openmpi5
OMPI_CC=gcc "$mpi_directory/bin/mpicc" -Wl,-rpath,"$mpi_directory/lib" -O1 "$case_directory/model.c" -o "$model"
unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
    python3 "$case_directory/case.py" "$build_directory" "$work_directory"
