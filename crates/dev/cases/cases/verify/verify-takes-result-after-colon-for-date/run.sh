#!/bin/bash
# A program is not deterministic, and does not restore its result. It prints that as "step 19: 12.345678901", which is no
# date and no timing. `respare verify` must not exit with 0. CONTROL=1 prints "step 19 = 12.345678901".
source "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
format='step %d: %.9f'; [ -z "${CONTROL:-}" ] || format='step %d = %.9f'
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
status=0
timeout -s KILL 100 "$respare" verify --snapshot regions --restores 2 -- "$model" "$format" < /dev/null > ../report 2>&1 || status=$?
grep -v '^respare:' ../report || true
case $status in
    0) echo "WRONG: verify exited with 0, expected 1"; exit 1 ;;
    1) exit 0 ;;
    *) echo "INVALID CASE: status $status"; exit 2 ;;
esac
