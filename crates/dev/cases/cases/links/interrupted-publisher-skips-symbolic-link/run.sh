#!/bin/bash
# The program fails while an epoch is still being encoded, so the final epoch includes that one. Both point the link
# `latest` to a restart. The job is killed while it publishes, and the next job must find the last restart.
# CONTROL=1 has only the final epoch.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
interval=1s wait_command="set -- $work_directory/*/launch/.respare/*/.respare/staging-*/plans/prepared-*; test -e \$1"
[ -z "${CONTROL:-}" ] || interval=never wait_command=true

for variant in first-epoch second-epoch edited-link; do
    mkdir -p "$work_directory/$variant/launch"
    cd "$work_directory/$variant/launch" || exit 2
    commands=('echo 1 > restart-1; ln -s restart-1 latest' 'echo 2 > restart-2; ln -sfn restart-2 latest; rm restart-1')
    if [ $variant = first-epoch ]; then index=0; else index=1; fi
    commands[index]="echo line >> blocker; ${commands[index]}"
    kill_during_publication --ranks 1 --parity 1 --checkpoint-interval $interval --max-encoding-rate 100kB/s \
        -- "$model" "${commands[0]}" "$wait_command" "${commands[1]}" "exit 2"
    expected='restart-2 restart-2'
    [ $variant != edited-link ] || { wait_for_clock_tick; ln -sfn restart-0 latest; expected='restart-0 restart-1 restart-2'; }
    check_value "$(timeout -s KILL 120 "$respare" run --ranks 1 -- "$model" 'readlink latest; echo restart-*' \
        2>> ../stderr < /dev/null | xargs)" "$expected"
    rm -rf .respare
done
[ "$failure_count" = 0 ]
