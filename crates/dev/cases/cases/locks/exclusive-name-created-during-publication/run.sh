#!/bin/bash
# Another process creates a name between the seal and the publication of the program's exclusive creation. The job must
# keep that entry, and stop before its later changes, unless the program accepts an existing name. CONTROL=1 creates none.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"

# check_collision VARIANT PROGRAM_COMMAND OTHER_COMMAND EXPECTED
check_collision() {
    local status=0
    variant=$1
    mkdir -p "$work_directory/$variant/launch"
    cd "$work_directory/$variant/launch" || exit 2
    echo header | tee blocker > source
    hold_publication blocker
    start_job --ranks 1 --checkpoint-interval never -- "$model" "echo line >> blocker; $2; echo job > later"
    wait_for_held_publication
    [ -n "${CONTROL:-}" ] || bash -ec "$3"
    release_publication
    wait "$launcher_pid" || status=$?
    if [ -n "${CONTROL:-}" ]; then
        check_value "$status $(cat later)" '0 job'
    else
        check_value "$(echo "$status" [ln]* "$(readlink name)" | xargs)" "$4"
    fi
}

check_collision link 'ln -s job name' 'ln -s other name' '1 name other'
check_collision equal-file 'set -C; echo locked > name' 'echo locked > name' '1 name'
check_collision lock-directory 'mkdir name; echo job > guarded; rmdir name' 'mkdir name' '1 name'
check_collision unused-lock 'mkdir name; rmdir name' 'mkdir name' '0 later name'
check_collision copy 'cp source name' 'cp source name' '0 later name'
check_collision common-directory 'mkdir name' 'mkdir name' '0 later name'
[ "$failure_count" = 0 ]
