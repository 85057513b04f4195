#!/bin/bash
# After a restore, a program removes the wrong one of its inputs, or creates the wrong empty directory. `respare verify
# --no-stage-relative-paths` must fail it. CONTROL=1 omits the option.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
case_directory=$case_directory/../verify-ignores-removed-input MPICC=mpicc.mpich compile_c
options=(--no-stage-relative-paths)
[ -z "${CONTROL:-}" ] || options=()
for variant in removal directory; do
    mkdir "$work_directory/$variant"
    cd "$work_directory/$variant" || exit 2
    echo 1 > old-restart
    echo 2 > last-restart
    status=0
    STEP_MICROSECONDS=0 timeout -s KILL 100 "$respare" verify --snapshot regions --method step --restores 2 --failure-timeout 20s \
        "${options[@]}" -- "$model" "$variant" < /dev/null > ../report 2>&1 || status=$?
    if [ $status = 1 ] && grep -q -- '-restart\|incomplete' ../report; then echo "$variant: RIGHT"; continue; fi
    [ $status = 0 ] || { echo "INVALID CASE: status $status: $(cat ../report)"; exit 2; }
    echo "$variant: WRONG: verify passes a wrong restore: $(tail -n 3 ../report | xargs)"
    failure_count=$((failure_count + 1))
done
[ "$failure_count" = 0 ]
