#!/bin/bash
# A job is killed while it publishes. The user copies its launch directory, and runs the next job in the copy. The
# history must have a line for each restart. CONTROL=1 copies with `cp -a`.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
copy_option=-r; [ -z "${CONTROL:-}" ] || copy_option=-a
script='for step in 1 2 3 4; do
    echo $step >> history; echo $step >> new-history; head -c 200000 /dev/zero > restart.new; echo > ready-$step
    mv restart.new restart-$step
    [ $variant = appends ] || { echo $step > pointer; rm restart-$((step - 1)); }
    [ $step != 2 ] || echo $step >> blocker
done; exit 0'

for variant in appends rotation edited-pointer; do
    mkdir -p "$work_directory/$variant/launch"
    cd "$work_directory/$variant/launch" || exit 2
    echo 0 | tee history pointer > restart-0
    kill_during_publication --ranks 1 --checkpoint-interval never -- "$model" "variant=$variant; $script"
    cp $copy_option . ../copy
    cd ../copy || exit 2
    [ $variant != edited-pointer ] || { wait_for_clock_tick; echo 9 > pointer; }
    actual=$(timeout -s KILL 120 "$respare" run --ranks 1 -- "$model" 'cat history new-history pointer; echo restart*' \
        2>> ../stderr < /dev/null | xargs)
    # A file without its modification time is not overwritten, which leaves the state of a crash after step 2.
    case $variant$copy_option in
        appends*) expected='0 1 2 3 4 1 2 3 4 0 restart-0 restart-1 restart-2 restart-3 restart-4' ;;
        rotation-r) expected='0 1 2 1 2 2 restart-2' ;;
        rotation-a) expected='0 1 2 3 4 1 2 3 4 4 restart-4' ;;
        edited-pointer-r) expected='0 1 2 1 2 9 restart-2' ;;
        edited-pointer-a) expected='0 1 2 3 4 1 2 3 4 9 restart-2 restart-4' ;;
    esac
    check_value "$actual" "$expected"
done
[ "$failure_count" = 0 ]
