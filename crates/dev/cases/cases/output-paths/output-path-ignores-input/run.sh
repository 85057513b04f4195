#!/bin/bash
# With --output-directory, RESPARE_OUTPUT_UPDATE and _APPEND ignore the input of that name.
. "$(dirname "$0")/../../common/common.sh"
compile_c
# CONTROL=1 opens the file by relative path.
method=output-path; [ -z "${CONTROL:-}" ] || method=relative-path
mkdir "$work_directory/inputs"
echo 1000 > "$work_directory/inputs/total.txt"
compare_runs update-input --separate-output --timeout 30 --kill-steps "" --accept-refusal --input-directory "$work_directory/inputs" --command "$model" $method
exit $((failure_count > 0))
