#!/bin/bash
# Under mpiexec, RESPARE_OUTPUT_CREATE | RESPARE_OUTPUT_SHARED must replace a longer, older file. CONTROL=1 runs the
# program under respare.
source "$(dirname "$0")/../../common/common.sh"
compile_c
launcher=("${mpiexec[@]}" -n 2); [ -z "${CONTROL:-}" ] || launcher=("$respare" run --ranks 2 --)
mkdir "$work_directory/run" && cd "$work_directory/run"
head -c 1000 /dev/zero > field.bin
timeout 30 "${launcher[@]}" "$model" > ../log 2>&1 < /dev/null || { echo "INVALID CASE: $(tail -n 3 ../log)"; exit 2; }
byte_count=$(stat -c %s field.bin)
echo "field.bin has $byte_count bytes; expected 16"
[ "$byte_count" = 16 ]
