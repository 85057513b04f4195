#!/bin/bash
# Release 0.3.0 has run two jobs of a chain. The user goes back to step 10 by moving its archived restart into the launch
# directory. CONTROL=1 runs all jobs with this build. Without OLD_BUILD_DIRECTORY, removing the input records, which
# 0.3.0 does not write, stands for that release.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"
old_respare=${OLD_BUILD_DIRECTORY:-$build_directory}/respare
[ -z "${CONTROL:-}" ] || old_respare=$respare

run_segment() {
    LAST_STEP=$2 RESTART_STEP_COUNT=0 timeout -s KILL 30 "$1" run --ranks 1 --output-directory ../output --continue \
        -- "$model" < /dev/null &> ../log || { cat ../log; exit 2; }
}

mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
echo "0 0x1p-1" > restart.0
run_segment "$old_respare" 10
cp -p ../output/restart.0 ../archived
run_segment "$old_respare" 20
[ -n "${CONTROL:-}" ] || rm -rf ../output/.respare/inputs
mv ../archived restart.0
run_segment "$respare" 30
first_step=$(awk 'NR == 21 { print $1 }' ../output/history.txt)
[ "$first_step" != 11 ] || exit 0
echo "WRONG: the restored input is ignored after the upgrade: the third job began with step $first_step, expected 11"
exit 1
