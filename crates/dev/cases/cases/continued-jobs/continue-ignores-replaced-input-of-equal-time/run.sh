#!/bin/bash
# Before each job of a chain, the script moves the next state file from an archive to the input restart.0. The files have
# one length and, as tar stores whole seconds, one modification time. CONTROL=1 gives them different times.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
for step in 10 50; do
    echo "$step 0x1p-1" > state-$step
    touch -d "2024-01-01 00:00:${CONTROL:+$step}$([ -n "${CONTROL:-}" ] || echo 00)" state-$step
done
for step in 10 50; do
    mv state-$step restart.0
    LAST_STEP=$((step + 5)) RESTART_STEP_COUNT=0 timeout -s KILL 30 "$respare" run --ranks 1 --output-directory ../output \
        --continue -- "$model" < /dev/null &> ../log || { cat ../log; exit 2; }
done
first_step=$(awk 'NR == 6 { print $1 }' ../output/history.txt)
[ "$first_step" != 51 ] || exit 0
echo "WRONG: the replaced input is ignored: the second job began with step $first_step, expected 51"
exit 1
