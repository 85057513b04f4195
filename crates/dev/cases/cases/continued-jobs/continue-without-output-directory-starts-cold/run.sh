#!/bin/bash
# A chain's script for release 0.2 is `respare run --continue`, with the default output directory
# respare-output. Its next job runs unchanged with this release. PREVIOUS_RESPARE may name the executable of
# 0.2; by default this release writes respare-output. CONTROL=1 adds --output-directory to the second job.
source "$(dirname "$0")/../../common/common.sh"
compile_c
mkdir "$work_directory/case" && cd "$work_directory/case"
echo 0 > restart.txt
timeout -s KILL 30 "${PREVIOUS_RESPARE:-$respare}" run --ranks 2 --output-directory respare-output -- "$model" < /dev/null 2> /dev/null

status=0
timeout -s KILL 30 "$respare" run --ranks 2 --continue ${CONTROL:+--output-directory respare-output} -- "$model" \
    < /dev/null 2> /dev/null || status=$?
expected="status=0 input_step=0 output_step=10"
actual="status=$status input_step=$(< restart.txt) output_step=$(< respare-output/restart.txt)"
echo "expected $expected, or status 2; got $actual"
[ "$actual" = "$expected" ] || [ $status = 2 ]
