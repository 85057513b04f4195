#!/bin/bash
# A program with an unregistered accumulator writes a wrong data file after a restore. `respare verify
# --no-stage-relative-paths` must fail it, and name that file. CONTROL=1 omits the option.
source "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
options=(--no-stage-relative-paths); [ -z "${CONTROL:-}" ] || options=()
for method in step kill; do
    mkdir "$work_directory/$method"
    cd "$work_directory/$method" || exit 2
    status=0
    timeout -s KILL 100 "$respare" verify --snapshot regions --method $method --restores 2 "${options[@]}" -- "$model" \
        < /dev/null > ../report 2>&1 || status=$?
    [ $status -le 2 ] || { echo "INVALID CASE: status $status: $(tail -n 3 ../report)"; exit 2; }
    # On a loaded host, the kills can miss all work, which also fails the check.
    pattern=mean.txt
    [ $method = step ] || pattern+='\|runs for at least a few seconds'
    if [ $status = 1 ] && grep -q "$pattern" ../report; then echo "$method: RIGHT: status $status"; continue; fi
    echo "$method: WRONG: status $status: $(tail -n 3 ../report | xargs)"
    failure_count=$((failure_count + 1))
done
[ "$failure_count" = 0 ]
