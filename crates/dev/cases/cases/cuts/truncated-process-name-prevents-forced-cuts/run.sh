#!/bin/bash
# Linux truncates a process's name to 15 bytes, here inside a UTF-8 character. CONTROL=1 uses an ASCII name.
source "$(dirname "$0")/../../common/common.sh"
model=$work_directory/$(printf 'simulation_maré')
[ -z "${CONTROL:-}" ] || model=$work_directory/simulation_mare
compile_c
compare_runs name --ranks 1 --kill-steps "" --max-epoch-age 8 --command "$model"
exit $((failure_count > 0))
