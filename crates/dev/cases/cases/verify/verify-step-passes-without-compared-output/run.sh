#!/bin/bash
# A program restores wrongly, and prints its result only to stderr. No output is compared, so `respare verify` must not exit
# with 0. CONTROL=1 uses --method kill instead of the default for regions.
source "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
method=auto; [ -z "${CONTROL:-}" ] || method='kill'
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
status=0
timeout -s KILL 100 "$respare" verify --snapshot regions --method $method --restores 2 -- "$model" < /dev/null > ../report 2>&1 || status=$?
grep -v '^respare:' ../report || true
case $status in
    0) echo "WRONG: verify exited with 0, expected 1"; exit 1 ;;
    1) exit 0 ;;
    *) echo "INVALID CASE: status $status"; exit 2 ;;
esac
