#!/bin/bash
# Two NFS clients extend one file in turns while epochs are saved. CONTROL=1 saves none. VARIANT=mpi-io uses MPI-IO.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
. "$common_directory/virtual_machine.sh"
mpicc.openmpi -O1 -D_GNU_SOURCE -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
run_nfs_check "${VARIANT:-posix}"
