#!/bin/bash
# A deterministic program prints its model time and a measured time with the same words. Only the restores change the model
# time, so `respare verify` must not exit with 0. CONTROL=1 gives the model time another label.
source "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
label='time'; [ -z "${CONTROL:-}" ] || label='model time'
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
status=0
timeout -s KILL 100 "$respare" verify --snapshot regions --restores 2 -- "$model" "$label" < /dev/null > ../report 2>&1 || status=$?
grep -v '^respare:' ../report || true
case $status in
    0) echo "WRONG: verify exited with 0, expected 1"; exit 1 ;;
    1) exit 0 ;;
    *) echo "INVALID CASE: status $status"; exit 2 ;;
esac
