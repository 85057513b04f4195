#!/bin/bash
# With regions, a wrapper reads two records by opening /dev/stdin twice. Under mpiexec the second open continues after the
# first record. CONTROL=1 reads descriptor 0 instead.
source "$(dirname "$0")/../../common/common.sh"
case_directory=$case_directory/../regions-refuse-input-from-dev-stdin MPICC=mpicc.mpich compile_c
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
printf '1.5\n2.5\n' > input
name=/dev/stdin; [ -z "${CONTROL:-}" ] || name=-
timeout -s KILL 100 "$respare" run --ranks 1 --snapshot regions -- \
    sh -c 'head -c 4 "$1" > first; head -c 4 "$1" > second; exec "$0" second < /dev/null' "$model" "$name" \
    < input > ../stdout 2> ../stderr || { cat ../stderr; exit 2; }
grep -qx 'parameter 2.5' ../stdout || { echo "WRONG: the second open has read $(cat second), expected 2.5"; exit 1; }

MPICC=mpicc.mpich compile_c
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$model"
