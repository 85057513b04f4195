#!/bin/bash
# Four jobs with --failure-timeout 20m must each end within a minute. An agent whose request precedes the job must not wait
# for a share of that timeout. CONTROL=1 uses 5s.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
failure_timeout=20m
[ -z "${CONTROL:-}" ] || failure_timeout=5s
for index in 1 2 3 4; do
    mkdir "$work_directory/$index"
    cd "$work_directory/$index" || exit 2
    timeout --signal=INT 50 "$respare" run --ranks 2 --spares 4 --failure-timeout "$failure_timeout" -- "$model" 0 < /dev/null > stdout ||
        { echo "WRONG: job $index has status $?"; exit 1; }
done
echo RIGHT
