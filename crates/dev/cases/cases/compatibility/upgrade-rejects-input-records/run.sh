#!/bin/bash
# The previous release (64bc346) has run the first job of a chain, which replaced its input restart.0. This build must
# continue the chain. The archive has that job's directories; with OLD_BUILD_DIRECTORY, that build runs the job instead.
# CONTROL=1 runs both jobs with this build.
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"
old_build_directory=${OLD_BUILD_DIRECTORY:-}; [ -z "${CONTROL:-}" ] || old_build_directory=$build_directory

# run_segment RESPARE LAST_STEP
run_segment() {
    LAST_STEP=$2 RESTART_STEP_COUNT=0 timeout -s KILL 60 "$1" run --ranks 1 --output-directory ../output --continue \
        -- "$model" < /dev/null &> ../log
}

mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
if [ -n "$old_build_directory" ]; then
    echo "0 0x1p-1" > restart.0
    run_segment "$old_build_directory/respare" 10 || { cat ../log; exit 2; }
else
    tar --extract --no-same-owner --file "$case_directory/chain-64bc346.tar.gz" --directory .. || exit 2
fi
run_segment "$respare" 20 || { echo "WRONG: the second job has status $?: $(tail -n 1 ../log)"; exit 1; }
[ "$(cut -d ' ' -f 1 ../output/history.txt)" = "$(seq 20)" ] || { echo "WRONG: history.txt lacks steps 1 to 20"; exit 1; }
