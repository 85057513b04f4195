#!/bin/bash
# CONTROL=1 runs the same races under mpiexec.
source "$(dirname "$0")/../../common/common.sh"
compile_c
for variant in outside rank; do
    count_failure python3 "$case_directory/check.py" "$respare" "$model" "$work_directory" $variant
done
exit $((failure_count > 0))
