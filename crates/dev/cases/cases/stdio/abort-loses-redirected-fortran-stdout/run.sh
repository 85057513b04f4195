#!/bin/bash
# A wrapper redirects a Fortran rank's stdout and stderr to a log. MPICH's mpiexec sets GFORTRAN_UNBUFFERED_PRECONNECTED,
# so the log has every line, in the program's order, also after MPI_Abort. CONTROL=1 exports that variable.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
unset GFORTRAN_UNBUFFERED_PRECONNECTED GFORTRAN_UNBUFFERED_ALL
[ -z "${CONTROL:-}" ] || export GFORTRAN_UNBUFFERED_PRECONNECTED=y
mpifort.mpich "$case_directory/model.f90" -o "$model" || exit 2

# print_log ENDING LAUNCHER...: prints the exit status and the log of rank 0.
print_log() {
    local status=0
    cd "$(mktemp -d "$work_directory/run.XXXX")"
    # shellcheck disable=SC2016
    timeout 60 "${@:2}" sh -c 'exec "$@" > "log.$PMI_RANK" 2>&1' sh "$model" "$1" < /dev/null > /dev/null 2>&1 || status=$?
    echo "status=$status log=$(paste -s -d , log.0)"
}

for ending in abort finalize; do
    expected=$(print_log "$ending" mpiexec.mpich -n 2)
    [[ $expected == *"log=step 1,warning 1,step 2,warning 2" ]] || { echo "INVALID CASE: mpiexec gives $expected"; exit 2; }
    actual=$(print_log "$ending" "$respare" run --ranks 2 --parity 1 --spares 0 --failure-timeout 10s --)
    if [ "${actual#* }" = "${expected#* }" ]; then
        echo "$ending: RIGHT"
    else
        echo "$ending: WRONG: the Fortran log differs from mpiexec's: got $actual, expected $expected"
        failure_count=$((failure_count + 1))
    fi
done
exit $((failure_count > 0))
