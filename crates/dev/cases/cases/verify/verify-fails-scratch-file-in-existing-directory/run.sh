#!/bin/bash
# A correct program keeps a scratch file for some steps in a directory that has existed before the job. `respare verify` must
# pass it. With CONTROL=1 the file is in the launch directory itself.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
mkdir -p "$work_directory/launch/work"
cd "$work_directory/launch" || exit 2
path=work/scratch
[ -z "${CONTROL:-}" ] || path=scratch
status=0
STEP_MICROSECONDS=0 timeout -s KILL 100 "$respare" verify --snapshot regions --method step --restores 2 --failure-timeout 20s \
    -- "$model" "$path" < /dev/null > ../report 2>&1 || status=$?
[ $status != 0 ] || exit 0
grep -q 'the directory work' ../report || { echo "INVALID CASE: status $status: $(cat ../report)"; exit 2; }
echo "WRONG: verify fails a correct program: $(grep 'the directory work' ../report | xargs)"
exit 1
