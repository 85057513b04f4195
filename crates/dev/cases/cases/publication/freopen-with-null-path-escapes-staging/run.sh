#!/bin/bash
# freopen(NULL, "a", stream) on an input, without and with a kill. CONTROL=1 passes the file's name.
source "$(dirname "$0")/../../common/common.sh"
compile_c
mkdir "$work_directory/input"
echo header > "$work_directory/input/history.txt"
for kill_steps in "" 60; do
    compare_runs "kill-steps-${kill_steps:-none}" --kill-steps "$kill_steps" --input-directory "$work_directory/input" \
        --command "$model" "${CONTROL:+control}"
done
exit $((failure_count > 0))
