#!/bin/bash
# A program with regions gets /dev/stdin as the name of its input, reads all of it, and closes it before its first
# checkpoint call. The job must succeed. CONTROL=1 gives the file's own name.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
echo 2.5 > input
name=/dev/stdin; [ -z "${CONTROL:-}" ] || name=input
status=0
timeout -s KILL 100 "$respare" run --ranks 2 --snapshot regions --checkpoint-interval 200ms -- "$model" $name \
    < input > ../stdout 2> ../stderr || status=$?
[ $status != 0 ] || ! grep -qx 'parameter 2.5' ../stdout || exit 0
grep '^respare: error: .*position in stdin' ../stderr || { echo "INVALID CASE: status $status"; exit 2; }
echo "WRONG: the job is refused, although it has closed its input"
exit 1
