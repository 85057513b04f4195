#!/bin/bash
# After a restore, a program removes the wrong one of its inputs, or creates the wrong empty directory. `respare verify` must
# fail it. With CONTROL=1, it writes a wrong file instead.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
variants=(removal directory)
[ -z "${CONTROL:-}" ] || variants=(file)
for variant in "${variants[@]}"; do
    mkdir "$work_directory/$variant"
    cd "$work_directory/$variant" || exit 2
    echo 1 > old-restart
    echo 2 > last-restart
    status=0
    STEP_MICROSECONDS=0 timeout -s KILL 100 "$respare" verify --snapshot regions --method step --restores 2 --failure-timeout 20s \
        -- "$model" "$variant" < /dev/null > ../report 2>&1 || status=$?
    if [ $status = 1 ] && grep -q -- '-restart\|incomplete\|^ *result\b' ../report; then echo "$variant: RIGHT"; continue; fi
    [ $status = 0 ] || { echo "INVALID CASE: status $status: $(cat ../report)"; exit 2; }
    echo "$variant: WRONG: verify passes a wrong restore: $(tail -n 3 ../report | xargs)"
    failure_count=$((failure_count + 1))
done
[ "$failure_count" = 0 ]
