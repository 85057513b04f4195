#!/bin/bash
# respare verify must not pass a wrongly restored result with the label of a resource: not if it varies between plain runs, and
# not with --trust-labels. CONTROL=1 uses a neutral label.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
compile_c
mkdir "$work_directory/case" && cd "$work_directory/case"
label="Memory usage"
[ -z "${CONTROL:-}" ] || label=Sum
for variant in varying trusted; do
    options=(); [ $variant = varying ] || options=(--trust-labels)
    if timeout -s KILL 50 "$respare" verify --method step --snapshot regions --restores 1 "${options[@]}" -- "$model" $variant "$label" \
        < /dev/null > ../report 2>&1; then
        echo "$variant: VERIFY PASSES THE WRONG RESULT"
        failure_count=$((failure_count + 1))
    fi
    tail -n 3 ../report
done
exit $((failure_count > 0))
