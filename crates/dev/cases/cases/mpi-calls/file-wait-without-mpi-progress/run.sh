#!/bin/bash
# Under regions, a rank waits for a staging round without MPI progress, which another rank needs to reach that round.
. "$(dirname "$0")/../../common/common.sh"
compile_c
# CONTROL=1 logs to stdout instead of a file.
log_target="file"; [ -z "${CONTROL:-}" ] || log_target=stdout
# The timeout exceeds the 15 failure timeouts of the hang detector.
options=(--job-option=--snapshot=regions --failure-timeout 1s --timeout 25)
compare_runs bsend-without-failure --kill-steps '' "${options[@]}" --command "$model" bsend $log_target
mpich_directory=${RESPARE_TEST_MPI_DIRECTORY:-/opt/respare-test-mpi}/mpich5
if [ -d "$mpich_directory" ]; then
    MPICH_CC=gcc MPICC=$mpich_directory/bin/mpicc compile_c -Wl,-rpath,"$mpich_directory/lib"
    MPIR_CVAR_CH4_NETMOD=ofi compare_runs bcast-after-kill --worker-index -1 "${options[@]}" --reference no-epochs \
        --kill-steps 60 --command "$model" bcast $log_target
fi
exit $((failure_count > 0))
