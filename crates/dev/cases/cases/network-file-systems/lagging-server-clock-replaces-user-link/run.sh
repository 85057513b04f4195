#!/bin/bash
# A job is killed before it replaces a symbolic link on a second file system, whose clock is 5 minutes behind or ahead. The next
# command must keep a link that the user has set since, and replace the old one. CONTROL=1 has one clock. Needs root.
# shellcheck disable=SC1091,SC2154,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
cc -shared -fPIC "$case_directory/shift_times.c" -o "$work_directory/shift_times.so"
# Outside the launch directory, paths in /tmp are not staged.
SECOND_DIRECTORY=$(mktemp -d "$build_directory/respare-case.XXXXXX")
export SECOND_DIRECTORY
mount -t tmpfs tmpfs "$SECOND_DIRECTORY" || exit 2
trap 'umount "$SECOND_DIRECTORY"; rm -rf "$work_directory" "$SECOND_DIRECTORY"' EXIT

# check_link OFFSET_SECONDS EXPECTED_TARGET
check_link() {
    local link=$SECOND_DIRECTORY/latest-$2 offset=$1
    variant="offset $1"
    [ -z "${CONTROL:-}" ] || offset=0
    mkdir "$work_directory/$2"
    cd "$work_directory/$2" || exit 2
    ln -s old "$link"
    kill_during_publication --ranks 1 --checkpoint-interval never -- "$model" "echo line >> blocker; ln -sfn job $link"
    wait_for_clock_tick
    [ "$2" != user ] || ln -sfn user "$link"
    OFFSET_SECONDS=$offset LD_PRELOAD=$work_directory/shift_times.so timeout -s KILL 60 "$respare" run --ranks 1 -- "$model" true \
        < /dev/null 2> ../stderr || { cat ../stderr; exit 2; }
    check_value "$(readlink "$link")" "$2"
}

check_link -300 user
check_link 300 job
[ "$failure_count" = 0 ]
