#!/bin/bash
# The program cancels a thread that is about to make a file call. CONTROL=1 ends that thread with a flag.
source "$(dirname "$0")/../../common/common.sh"
compile_c -pthread
variants=${VARIANTS:-fopen stat}
[ -z "${CONTROL:-}" ] || variants=flag
for variant in $variants; do
    compare_runs "$variant" --timeout 25 --kill-steps 100 --command "$model" "$variant"
done
exit $((failure_count > 0))
