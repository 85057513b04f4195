#!/bin/bash
# CONTROL=1 writes the same files through plain paths.
source "$(dirname "$0")/../../common/common.sh"
compile_c
for variant in interrupted unrecoverable; do
    count_failure python3 "$case_directory/check.py" "$build_directory" "$model" "$work_directory" $variant
done
exit $((failure_count > 0))
