#!/bin/bash
# A correct program prints "Finished 2027-01-10T07:29:19Z". `respare verify` must accept that date, and exit with 0.
# CONTROL=1 omits the "Z".
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
format='Finished %Y-%m-%dT%H:%M:%SZ'; [ -z "${CONTROL:-}" ] || format=${format%Z}
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
status=0
timeout -s KILL 100 "$respare" verify --snapshot regions --restores 2 -- "$model" "$format" < /dev/null > ../report 2>&1 || status=$?
grep -v '^respare:' ../report || true
case $status in
    0) exit 0 ;;
    1) echo "WRONG: verify exited with 1, expected 0"; exit 1 ;;
    *) echo "INVALID CASE: status $status"; exit 2 ;;
esac
