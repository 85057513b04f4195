#!/bin/bash
# With MPICH's mpiexec as --mpi-launcher, MPI_Abort publishes nothing and loses its error code. CONTROL=1 calls `exit`.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
command=("$model" ${CONTROL:+exit})

# describe_run NAME LAUNCHER...
describe_run() {
    local status=0
    mkdir "$work_directory/$1" && cd "$work_directory/$1" || exit 2
    timeout 60 "${@:2}" "${command[@]}" < /dev/null > "../$1.log" 2>&1 || status=$?
    echo "status=$status diagnostic=$(cat diagnostic 2> /dev/null)"
}

expected="status=7 diagnostic=unstable"
[ -n "${CONTROL:-}" ] || [ "$(describe_run plain mpiexec.mpich -n 2)" = "$expected" ] || exit 2
actual=$(describe_run protected "$respare" run --ranks 2 --mpi-launcher "mpiexec.mpich -n 2" --)
if [ "$actual" != "$expected" ]; then
    echo "WRONG end after MPI_Abort: $actual, expected $expected"
    tail -n 1 "$work_directory/protected.log"
    exit 1
fi
