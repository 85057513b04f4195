#!/bin/bash
# Each of 100 steps opens an unchanged temporary input of 16 MiB with MPI-IO, and reads 8 bytes. The rank must not read
# the whole file at each open. CONTROL=1 uses 17 MiB.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
mkdir "$work_directory/run"
cd "$work_directory/run" || exit 2
truncate -s "$((16 + ${CONTROL:-0}))M" ../input
mebibytes=$(timeout 100 "$respare" run --ranks 1 --checkpoint-interval never --snapshot image -- "$model" "$work_directory/input" \
    < /dev/null 2> ../stderr) || { cat ../stderr; exit 2; }
[ "$mebibytes" -lt 160 ] || { echo "EACH OPEN READS THE WHOLE INPUT: $mebibytes MiB"; exit 1; }
echo "RIGHT: $mebibytes MiB"
