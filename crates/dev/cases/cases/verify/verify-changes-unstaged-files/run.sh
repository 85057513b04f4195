#!/bin/bash
# `verify --method kill` runs a program that appends to the user's file in a directory outside the launch
# directory, which is $TMPDIR or an --unprotected-directory. With CONTROL=1 the file is in the launch directory.
source "$(dirname "$0")/../../common/common.sh"
compile_c
for variant in temporary unprotected; do
    mkdir -p "$work_directory/$variant"/{case,scratch} && cd "$work_directory/$variant/case"
    scratch_directory=$(realpath ../scratch) options=()
    path=$scratch_directory/history.txt
    [ -z "${CONTROL:-}" ] || path=history.txt
    echo 'result of an earlier job' > "$path"
    [ $variant = temporary ] && export TMPDIR=$scratch_directory || options=(--unprotected-directory "$scratch_directory")
    report=$(timeout -s KILL 50 "$respare" verify --method kill --restores 3 "${options[@]}" -- "$model" "$path" < /dev/null 2> /dev/null) || true
    line_count=$(wc -l < "$path")
    echo "$variant: expected line_count=1, or a report that names history.txt; got line_count=$line_count, report: $report"
    [[ $line_count = 1 || $report = *history.txt* ]] || failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
