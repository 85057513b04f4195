#!/bin/bash
# Usage: run.sh RESPARE_BUILD_DIRECTORY. With CONTROL=1 the consumer copies each complete file instead of moving it.
. "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"

run_model() {
    mkdir data ready archive
    python3 "$case_directory/consumer.py" "$([ "${CONTROL:-}" = 1 ] && echo copy || echo move)" &
    timeout 30 "$@" "$model" "$variant" 2> "$work_directory/stderr"
    echo "status=$?"
    touch ended
    wait
    echo "archived_count=$(ls archive | wc -l) remaining_count=$(ls data | wc -l) log_line_count=$(wc -l < log)"
}

for variant in new existing; do
    compare_launchers "$variant" run_model
    tail -n 1 "$work_directory/stderr"
done
[ "$failure_count" = 0 ]
