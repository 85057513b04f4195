#!/bin/bash
# A correct program prints its wall time, and on another line a degree sign in Latin-1. `respare verify` must exit with 0.
# CONTROL=1 prints that sign in UTF-8.
source "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
unit=$'\xb0C'; [ -z "${CONTROL:-}" ] || unit=$'\xc2\xb0C'
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
status=0
timeout -s KILL 100 "$respare" verify --snapshot regions --restores 2 --ignore-lines 'wall time' -- "$model" "$unit" \
    < /dev/null > ../report 2>&1 || status=$?
grep -v '^respare:' ../report || true
[ $status -le 1 ] || { echo "INVALID CASE: status $status"; exit 2; }
[ $status = 0 ] || { echo "WRONG: verify exited with 1, expected 0"; exit 1; }
