#!/bin/bash
# Jobs chain with `--output-directory --continue`. The user goes back to step 10 by putting its restarts into the launch
# directory, and then runs `chmod -R g+w` on the output directory, or restores that with `cp -a`. CONTROL=1 does neither.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"

run_segment() {
    LAST_STEP=$1 RESTART_STEP_COUNT=0 timeout -s KILL 30 "$respare" run --ranks 2 --output-directory ../output --continue \
        -- "$model" < /dev/null &> ../log || { cat ../log; exit 2; }
}

for variant in chmod copy; do
    mkdir -p "$work_directory/$variant/"{launch,archive}
    cd "$work_directory/$variant/launch" || exit 2
    run_segment 10
    cp ../output/restart.* ../archive
    run_segment 20
    cp ../archive/restart.* .
    if [ -z "${CONTROL:-}" ]; then
        case $variant in
            chmod) chmod -R g+w ../output ;;
            copy) mv ../output ../backup && cp -a ../backup ../output ;;
        esac
    fi
    run_segment 30
    first_step=$(awk 'NR == 21 { print $1 }' ../output/history.txt)
    [ "$first_step" != 11 ] || continue
    echo "WRONG: the new input is ignored after $variant: the third job began with step $first_step, expected 11"
    failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
