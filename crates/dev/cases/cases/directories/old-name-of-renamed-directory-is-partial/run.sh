#!/bin/bash
# The program renames a directory with two files. While that is published, the old name must have both files or be absent.
# CONTROL=1 looks after the publication.
# shellcheck disable=SC1091,SC2154,SC2016,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
cc -shared -fPIC "$case_directory/list_after_removal.c" -o "$work_directory/list_after_removal.so"
mkdir -p "$work_directory/launch/restart"
cd "$work_directory/launch" || exit 2
touch restart/{ice,ocean}
[ -n "${CONTROL:-}" ] || library=$work_directory/list_after_removal.so
LD_PRELOAD=${library:-} timeout -s KILL 60 "$respare" run --ranks 1 --checkpoint-interval never -- "$model" 'mv restart previous' \
    < /dev/null 2> ../stderr || exit 2
[ "$(echo ./*/*)" = "./previous/ice ./previous/ocean" ] || exit 2
[ ! -e ../was-partial ] || { echo "THE OLD NAME HAS HAD ONE FILE"; exit 1; }
