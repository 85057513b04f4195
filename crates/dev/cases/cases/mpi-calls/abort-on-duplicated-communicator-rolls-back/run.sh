#!/bin/bash
# MPICH: MPI_Abort on another communicator must end the job at once. CONTROL=1 uses MPI_COMM_WORLD.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich "$case_directory/model.c" -o "$model" || exit 2
cd "$work_directory" || exit 2
status=0
timeout 100 "$respare" run --ranks 3 --checkpoint-interval 200ms --events events.jsonl -- \
    "$model" ${CONTROL:+world} < /dev/null > log 2>&1 || status=$?
actual="status=$status rollback_count=$(grep -c '"recovery_started"' events.jsonl || true)"
expected="status=7 rollback_count=0"
if [ "$actual" != "$expected" ]; then
    echo "WRONG: MPI_Abort was taken for a crash: $actual, expected $expected"
    tail -n 1 log
    exit 1
fi
