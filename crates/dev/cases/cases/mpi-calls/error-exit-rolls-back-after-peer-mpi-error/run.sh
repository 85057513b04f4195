#!/bin/bash
# Open MPI 5 over TCP: a rank's exit(7) must end the job at once. CONTROL=1 uses shared memory.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
prefix=${RESPARE_TEST_MPI_DIRECTORY:-/opt/respare-test-mpi}/openmpi5
OMPI_CC=gcc "$prefix/bin/mpicc" -Wl,-rpath,"$prefix/lib" "$case_directory/model.c" -o "$model" || exit 2
cd "$work_directory" || exit 2
export OMPI_MCA_pml=ob1 OMPI_MCA_btl=tcp,self
options=(--ranks 3 --checkpoint-interval 200ms --events events.jsonl)
if [ "${CONTROL:-}" = 1 ]; then OMPI_MCA_btl=sm,self options+=(--ranks-per-node 3); fi
status=0
timeout 100 "$respare" run "${options[@]}" -- "$model" < /dev/null > log 2>&1 || status=$?
# Under mpiexec, too, the status can be that of a peer.
actual="has_failed=$((status != 0)) rollback_count=$(grep -c '"recovery_started"' events.jsonl || true)"
expected="has_failed=1 rollback_count=0"
if [ "$actual" != "$expected" ]; then
    echo "WRONG: a peer's MPI error outranked the program's exit: $actual, expected $expected"
    tail -n 1 log
    exit 1
fi
