#!/bin/bash
# A program is not deterministic, and does not restore its result. It prints that below the line "temperature profile",
# which heads no timing table. `respare verify` must not exit with 0. CONTROL=1 prints "temperatures" instead.
source "$(dirname "$0")/../../common/common.sh"
case_directory=$case_directory/../verify-takes-result-after-colon-for-date MPICC=mpicc.mpich compile_c
heading='temperature profile'; [ -z "${CONTROL:-}" ] || heading=temperatures
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
status=0
timeout -s KILL 100 "$respare" verify --snapshot regions --restores 2 -- "$model" "$heading"$'\n''level %d = %.9f' \
    < /dev/null > ../report 2>&1 || status=$?
grep -v '^respare:' ../report || true
[ $status -le 1 ] || { echo "INVALID CASE: status $status"; exit 2; }
grep -q '^Logs: \(inconclusive\|different\)' ../report && [ $status = 1 ] && exit 0
echo "WRONG: verify exited with $status, expected 1 and a verdict other than equal"
exit 1
