#!/bin/bash
# Found with MPICH's test suite: a cut falls between MPI_Comm_idup and the next nonblocking collective.
# USES_OPEN_MPI_5=1 adds runs with that library. No kill is needed for the fault.
. "$(dirname "$0")/../../common/common.sh"
compile_c
compare_runs open-mpi-without-kills --separate-output --timeout 30 --kill-steps "" --command "$model" duplicate-and-sum
compare_runs open-mpi-two-duplicates --separate-output --timeout 30 --command "$model" two-duplicates
MPICC=mpicc.mpich compile_c
compare_runs mpich --separate-output --timeout 30 --mpi mpich --command "$model" duplicate-and-sum
if [ -n "${USES_OPEN_MPI_5:-}" ]; then
    OMPI_CC=cc MPICC=${RESPARE_TEST_MPI_DIRECTORY:-/opt/respare-test-mpi}/openmpi5/bin/mpicc compile_c
    for index in 1 2 3; do
        compare_runs open-mpi-5-without-kills-$index --separate-output --timeout 30 --kill-steps "" \
            --mpi openmpi5 --command "$model" duplicate-and-sum
    done
fi
exit "$((failure_count > 0))"
