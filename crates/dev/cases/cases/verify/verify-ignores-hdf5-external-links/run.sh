#!/bin/bash
# After a restore, the external link /latest of the program's HDF5 file leads to step1.h5 instead of step0.h5. `respare
# verify` must not exit with 0. With CONTROL=1, /latest is a dataset whose value differs.
source "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
prefix='link'; [ -z "${CONTROL:-}" ] || prefix=value
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
cp "$case_directory"/*.h5 .
status=0
timeout -s KILL 100 "$respare" verify --snapshot regions --restores 1 --strict -- "$model" $prefix < /dev/null > ../report 2>&1 || status=$?
grep -v '^respare:' ../report || true
case $status in
    0) echo "WRONG: verify exited with 0, expected 1"; exit 1 ;;
    1) exit 0 ;;
    *) echo "INVALID CASE: status $status"; exit 2 ;;
esac
