#!/bin/bash
# A cancellation or a siglongjmp ends an `open` that blocks. Epochs must continue. CONTROL=1 leaves out that call.
source "$(dirname "$0")/../../common/common.sh"
compile_c -pthread
mkfifo "$work_directory/fifo"
variants="cancel jump"
[ -z "${CONTROL:-}" ] || variants=none
for variant in $variants; do
    compare_runs "$variant" --ranks 2 --timeout 40 --kill-steps 15 --command "$model" "$variant" "$work_directory/fifo"
done
exit $((failure_count > 0))
