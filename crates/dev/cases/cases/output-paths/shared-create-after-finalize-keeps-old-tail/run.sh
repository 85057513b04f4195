#!/bin/bash
# Under mpiexec, ranks ask for RESPARE_OUTPUT_CREATE | RESPARE_OUTPUT_SHARED after MPI_Finalize, which must replace a longer,
# older file. CONTROL=1 asks before MPI_Finalize.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
compile_c
mkdir "$work_directory/run"
cd "$work_directory/run" || exit 2
for variant in $(is_control && echo before || echo after mixed); do
    head -c 1000 /dev/zero > field.bin
    rm -f exited
    timeout 60 "${mpiexec[@]}" -n 2 sh -c '"$@" && touch exited' sh "$model" "$variant" > ../log 2>&1 < /dev/null ||
        { echo "INVALID CASE: $(tail -n 3 ../log)"; exit 2; }
    printf 11 | cmp - field.bin || { echo "$variant: field.bin has $(stat -c %s field.bin) bytes; expected 2 ones"; exit 1; }
done
