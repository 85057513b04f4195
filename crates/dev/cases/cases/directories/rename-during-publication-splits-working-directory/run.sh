#!/bin/bash
# The user renames the program's working directory, or its parent, between a checkpoint and its publication. That epoch's files
# must appear in the renamed directory, and the running program must find them there. CONTROL=1 renames it after the job.
# shellcheck disable=SC1091,SC2154,SC2034,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"

create_launch_directory() {
    mkdir -p "$work_directory/$variant/group/experiment"
    cd "$work_directory/$variant" || exit 2
    echo header > blocker
    echo old | tee group/experiment/log > group/experiment/status
}

list_files() { grep -r '' group* | sort | xargs; }

# check_last_epoch VARIANT USER_COMMAND NEW_PATH
check_last_epoch() {
    variant=$1
    create_launch_directory
    hold_publication blocker
    start_job --ranks 1 --checkpoint-interval never --failure-timeout 20s -- "$model" \
        'echo line >> blocker; cd group/experiment; echo first > result; echo new >> log; rm status'
    wait_for_held_publication
    [ -n "${CONTROL:-}" ] || eval "$2"
    release_publication
    wait "$launcher_pid" || { tail -n 1 ../stderr; failure_count=$((failure_count + 1)); }
    [ -z "${CONTROL:-}" ] || eval "$2"
    check_value "$(list_files)" "$3/log:new $3/log:old $3/result:first"
}

check_last_epoch result 'mv group/experiment group/experiment.1' group/experiment.1
check_last_epoch replaced 'mv group/experiment group/experiment.1; mkdir group/experiment' group/experiment.1
check_last_epoch ancestor 'mv group group.1' group.1/experiment
check_value "$(echo group*)" group.1

variant=running
create_launch_directory
hold_publication blocker
flag_directory=$(mktemp -d "$work_directory/flags.XXXX")
wrapper='cd group/experiment && exec "$@"'
start_job --ranks 1 --checkpoint-interval 500ms --failure-timeout 20s --unprotected-directory "$flag_directory" \
    -- sh -c "$wrapper" wrapper "$model" 'echo line >> ../../blocker; echo first > status; echo first > result' \
    "test -e $flag_directory/renamed" "cat result status >> log; echo second > status; touch $flag_directory/read"
wait_for_held_publication
[ -n "${CONTROL:-}" ] || mv group/experiment group/experiment.1
touch "$flag_directory/renamed"
wait_until test -e "$flag_directory/read"
release_publication
wait "$launcher_pid" || { tail -n 1 ../stderr; failure_count=$((failure_count + 1)); }
[ -z "${CONTROL:-}" ] || mv group/experiment group/experiment.1
check_value "$(list_files | sed 's,group/experiment.1/,,g')" "log:first log:first log:old result:first status:second"
[ "$failure_count" = 0 ]
