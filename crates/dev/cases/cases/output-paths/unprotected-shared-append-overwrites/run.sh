#!/bin/bash
# Under mpiexec, RESPARE_OUTPUT_APPEND | RESPARE_OUTPUT_SHARED overwrites the file.
. "$(dirname "$0")/../../common/common.sh"
compile_c
launcher=("${mpiexec[@]}" -n 2); [ -z "${CONTROL:-}" ] || launcher=("$respare" run --ranks 2 --)
mkdir "$work_directory/run" && cd "$work_directory/run"
timeout 30 "${launcher[@]}" "$model" > /dev/null 2>&1 < /dev/null
byte_count=$(stat -c %s history.bin)
echo "history.bin has $byte_count bytes; expected 320"
[ "$byte_count" = 320 ]
