#!/bin/bash
# The constructor of a plugin waits for a thread that reads a file. With CONTROL=1, the constructor reads it itself.
source "$(dirname "$0")/../../common/common.sh"
compile_c
cc -shared -fPIC -pthread "$case_directory/plugin.c" -o "$work_directory/plugin.so"
mkdir "$work_directory/input"
echo 1 2 3 > "$work_directory/input/table.txt"
compare_runs plugin --timeout 30 --kill-steps "" --input-directory "$work_directory/input" --command "$model" "$work_directory/plugin.so"
exit $((failure_count > 0))
