#!/bin/bash
# The program holds both names of its hard link open, removes the first, and writes through that descriptor. The second name's
# descriptor must get the write, or the job must stop. CONTROL=1 opens the second name after the removal.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"

# check_descriptor VARIANT REDIRECTION COMMAND EXPECTED_STDOUT
check_descriptor() {
    local status=0 removal="exec $2 second; rm first"
    [ -z "${CONTROL:-}" ] || removal="rm first; exec $2 second"
    variant=$1
    cd "$(mktemp -d "$work_directory/launch.XXXX")" || exit 2
    timeout -s KILL 100 "$respare" run --ranks 1 --checkpoint-interval never -- "$model" \
        "(set -e; echo old > first; ln first second; exec 5>> first; $removal; echo new >&5; $3) || exit 2" \
        > ../stdout 2> ../stderr < /dev/null || status=$?
    if [[ $status == [12] ]] && grep -q 'hard link' ../stderr; then echo "$variant: RIGHT: the job has stopped"; return; fi
    check_value "$status $(xargs < ../stdout)" "0 $4"
}

check_descriptor 'second reader' '6<' 'cat <&6' 'old new'
check_descriptor 'second writer' '6>>' 'echo newer >&6; cat second' 'old new newer'
[ "$failure_count" = 0 ]
