#!/bin/bash
# `verify --method kill` must not pass a program that restores wrongly, with one restore or with a short run.
# CONTROL=1 uses 8 restores and a run of over 1 s.
source "$(dirname "$0")/../../common/common.sh"
compile_c
configurations=('1 12000' '8 100')
[ -z "${CONTROL:-}" ] || configurations=('8 12000')
mkdir "$work_directory/case" && cd "$work_directory/case"
for configuration in "${configurations[@]}"; do
    read -r restore_count step_microseconds <<< "$configuration"
    status=0
    report=$(STEP_MICROSECONDS=$step_microseconds timeout -s KILL 50 "$respare" verify --snapshot regions --method kill \
        --restores "$restore_count" -- "$model" sum < /dev/null 2> /dev/null) || status=$?
    echo "restore_count=$restore_count step_microseconds=$step_microseconds: expected status=1; got status=$status: $report"
    [ $status = 1 ] || failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
