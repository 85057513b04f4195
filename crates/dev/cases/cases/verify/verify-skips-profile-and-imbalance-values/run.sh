#!/bin/bash
# `verify` must fail a program whose printed result is wrong after a restore. CONTROL=1 uses another label.
source "$(dirname "$0")/../../common/common.sh"
compile_c
labels=('mean temperature profile' 'TOA energy imbalance' 'counterclockwise circulation')
[ -z "${CONTROL:-}" ] || labels=('mean temperature')
mkdir "$work_directory/case" && cd "$work_directory/case"
for label in "${labels[@]}"; do
    status=0
    report=$(timeout -s KILL 35 "$respare" verify --snapshot regions --restores 2 -- "$model" "$label" < /dev/null 2> /dev/null) || status=$?
    printf '%s: expected status=1; got status=%s\n%s\n' "$label" $status "$report"
    [ $status = 1 ] || failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
